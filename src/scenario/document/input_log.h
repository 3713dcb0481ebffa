#pragma once

#include <filesystem>
#include <set>

namespace simclock::scenario {

// While it lives, it collects every file and folder that loading reads or sends on this thread. A path is as the
// scenario wrote it, with no link resolved.
class InputLog {
 public:
  // A folder that is sent does not take `output` along, since that changes while the scenario runs.
  explicit InputLog(std::filesystem::path output);
  InputLog(const InputLog&) = delete;
  ~InputLog();

  [[nodiscard]] const std::set<std::filesystem::path>& paths() const { return paths_; }

  // For those who read. They may call these when there is no log.
  static void note(const std::filesystem::path& path);
  static bool is_output(const std::filesystem::path& path);

 private:
  std::filesystem::path output_;
  std::set<std::filesystem::path> paths_;
  InputLog* outer_;
};

}  // namespace simclock::scenario
