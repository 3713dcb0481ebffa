#pragma once

#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "guest/vm/kernel_process.h"
#include "scenario/scenario.h"

namespace simclock::vm {

// A VM's place on the host, which outlasts its boots: its disk, and what its kernel starts from.
class VmFolder {
 public:
  explicit VmFolder(GuestId id);
  VmFolder(const VmFolder&) = delete;
  VmFolder& operator=(const VmFolder&) = delete;
  ~VmFolder();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  // `guest` holds the processes' times for this boot.
  std::unique_ptr<KernelProcess> boot(const scenario::Guest& guest, uint64_t seed);

 private:
  std::filesystem::path path_;
  FileDescriptor disk_;
  bool is_disk_blank_ = true;
};

}  // namespace simclock::vm
