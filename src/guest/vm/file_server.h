#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "guest/vm/init/protocol.h"
#include "guest/vm/linux/board/wire.h"
#include "guest/vm/lower_tree.h"

namespace simclock::vm {

// Answers one boot's questions about its lower tree, the scenario's files, and the folder that the kernel starts from.
// The kernel reads none of them itself, so a VM gets the same checks as a process guest.
class FileServer {
 public:
  struct Answer {
    int64_t result = 0;  // A negated errno if it failed.
    Bytes payload;
  };

  // It adds to `written_copies`.
  FileServer(const BootPlan& plan, GuestId id, scenario::Version version, LowerTree tree, std::string kept_sectors,
             std::set<uint64_t>& written_copies);
  void serve_former_tree(LowerTree tree) { former_tree_.emplace(std::move(tree)); }

  // For the SIMCLOCK_FILE_ requests.
  Answer answer(const simclock_request& request, ByteView payload);

 private:
  [[nodiscard]] const LowerTree* tree_at(std::string_view mount) const;
  Result<Place> find(std::string_view mount, const std::string& path);
  Result<Place> find_in_boot_folder(std::string_view name);
  Result<Answer> answer_about(const simclock_request& request, std::string_view asked);
  Answer spend_warmth(const simclock_file_pages& pages);
  Result<Answer> open(std::string_view path, const Place& place);
  [[nodiscard]] Answer read(uint32_t handle, uint64_t offset) const;

  GuestId id_;
  scenario::Version version_;
  std::string plan_;
  std::map<size_t, std::string> launches_;  // Those that init has asked for.
  std::string kept_sectors_;
  scenario::User user_;
  uint32_t marks_of_data_;
  LowerTree tree_;
  std::optional<LowerTree> former_tree_;
  std::set<uint64_t>* written_copies_;
  std::vector<Place> opened_;
  std::map<std::string, uint32_t, std::less<>> handles_;
  std::map<uint64_t, std::vector<bool>> spent_pages_;  // By handle. Kept here, where it takes none of the VM's memory.
};

}  // namespace simclock::vm
