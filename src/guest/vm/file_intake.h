#pragma once

#include <optional>
#include <string>
#include <unordered_set>
#include <vector>

#include "guest/guest.h"
#include "guest/vm/init/protocol.h"
#include "guest/vm/sent_twin.h"

namespace simclock::vm {

// Passes on the files that a VM's init hands back. If one boot cannot give them all, another may fill the gaps.
class FileIntake {
 public:
  explicit FileIntake(guest::FileSink& sink) : sink_(sink) {}

  void begin_attempt();
  void on_notice(const InitNotice& notice, ByteView bytes);
  // The attempt ends here.
  void on_failure(std::string_view reason);

  [[nodiscard]] bool is_attempt_over() const { return is_attempt_over_; }
  [[nodiscard]] bool has_all() const { return is_attempt_over_ && !loss_; }
  [[nodiscard]] uint64_t notices() const { return notices_; }
  [[nodiscard]] std::vector<std::string> losses() const;

 private:
  void go_to(uint32_t depth, std::string_view name);
  void cut_short();
  void take_contents(uint64_t offset, ByteView bytes);
  void end_file(uint64_t size);

  guest::FileSink& sink_;
  std::string path_;
  std::vector<size_t> path_sizes_;      // At each depth.
  std::unordered_set<uint64_t> begun_;  // Hashes of paths.
  std::optional<uint64_t> written_;     // While the sink has an entry open.
  std::optional<std::string> loss_;     // The first of this attempt.
  std::optional<SentTwin> twin_;        // Of that entry, for as long as their bytes agree.
  std::vector<std::string> cut_files_;
  uint64_t notices_ = 0;
  bool is_attempt_over_ = false;
};

}  // namespace simclock::vm
