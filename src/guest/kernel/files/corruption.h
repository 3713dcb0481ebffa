#pragma once

#include <string>
#include <vector>

#include "guest/corruption_notes.h"
#include "guest/disk_faults.h"
#include "guest/kernel/files/tree/path_walk.h"

namespace simclock::kernel {

// A process guest's files, for a `corrupt` event.
class FilesToCorrupt final : public guest::CorruptibleFiles {
 public:
  FilesToCorrupt(PathContext paths, guest::CorruptionNotes& notes) : paths_(std::move(paths)), notes_(notes) {}

 private:
  std::vector<std::string> names_in(const std::string& path) override;
  Data data_in(const std::string& path) override;
  void flip(const std::string& path, uint64_t bit) override;

  PathContext paths_;
  guest::CorruptionNotes& notes_;
};

}  // namespace simclock::kernel
