#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "guest/kernel/files/storage/host_path.h"
#include "guest/vm/init/protocol.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {

// Answers one boot's questions about the host's files, the scenario's, and the folder that the kernel starts from.
// The kernel reads none of them itself, so a VM gets the same checks as a process guest.
class FileServer {
 public:
  struct Answer {
    int64_t result = 0;  // A negated errno if it failed.
    Bytes payload;
  };

  explicit FileServer(const BootPlan& plan);

  // For the SIMCLOCK_FILE_ requests.
  Answer answer(const simclock_request& request, ByteView payload);

 private:
  // With neither, it is an empty folder.
  struct Place {
    std::optional<kernel::HostPath> host;
    std::optional<ByteView> boot_file;
  };

  [[nodiscard]] Result<Place> find(std::string_view path) const;
  [[nodiscard]] Result<Place> find_in_boot_folder(std::string_view name) const;
  Result<Answer> answer_about(const simclock_request& request, std::string_view path);
  Result<Answer> open(std::string_view path, const Place& place);
  [[nodiscard]] Answer read(uint32_t handle, uint64_t offset) const;

  std::string plan_;
  std::map<std::string, std::string> etc_files_;
  std::vector<Place> opened_;
  std::map<std::string, uint32_t, std::less<>> handles_;
};

}  // namespace simclock::vm
