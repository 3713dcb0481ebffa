#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <vector>

#include "cluster/store/disk.h"

namespace simclock::cluster {

// Notices when the scenario's files change after they have been unpacked. Any thread may call it.
class BundleWatch {
 public:
  void watch(const std::vector<std::filesystem::path>& paths);
  // Throws std::runtime_error, naming a file or folder that a guest might now find different.
  void check();

 private:
  struct Seen {
    std::optional<FileStamp> stamp;  // A folder has none.
    std::filesystem::perms permissions{};
    uint64_t fingerprint = 0;
  };

  static Seen look_at(const std::filesystem::path& path);

  std::mutex mutex_;
  std::map<std::filesystem::path, Seen> seen_;
};

}  // namespace simclock::cluster
