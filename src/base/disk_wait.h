#pragma once

#include <sys/types.h>

#include <filesystem>
#include <list>
#include <vector>

namespace simclock {

// While one exists, its thread is waiting for a disk. Another thread can list them, to notice one that never ends.
class DiskWait {
 public:
  struct Entry {
    uint64_t number = 0;
    pid_t thread = 0;
    std::filesystem::path file;
  };

  explicit DiskWait(const std::filesystem::path& file);
  DiskWait(const DiskWait&) = delete;
  ~DiskWait();

  // The oldest first.
  static std::vector<Entry> all();

 private:
  std::list<Entry>::iterator entry_;
};

}  // namespace simclock
