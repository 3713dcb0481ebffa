#pragma once

#include <sys/mman.h>
#include <unistd.h>

#include "base/error.h"
#include "base/file_descriptor.h"

namespace simclock::vm {

// Gives a new memory file the size of a `Contents`, and maps it. The worker's forks do not get it.
template <typename Contents>
Contents& share(const FileDescriptor& file, const char* doing) {
  void* memory = file && ftruncate(file.get(), sizeof(Contents)) == 0
                     ? mmap(nullptr, sizeof(Contents), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0)
                     : MAP_FAILED;
  if (memory == MAP_FAILED || madvise(memory, sizeof(Contents), MADV_DONTFORK) != 0) {
    throw_errno(doing);
  }
  return *static_cast<Contents*>(memory);
}

}  // namespace simclock::vm
