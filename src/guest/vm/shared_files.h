#pragma once

#include <map>

#include "base/file_descriptor.h"
#include "guest/vm/linux/board/shared_files.h"
#include "guest/vm/lower_tree.h"

namespace simclock::vm {

// The bytes of the programs and libraries that this worker's VMs have in their page caches. It is only a cache itself.
class SharedFiles {
 public:
  // Call it in a WorkerScope.
  static SharedFiles& of_worker();
  SharedFiles(const SharedFiles&) = delete;

  // For the kernels to map.
  [[nodiscard]] const FileDescriptor& file() const { return file_; }
  // Answers SIMCLOCK_FILE_SHARE, in a guest's Scope.
  uint32_t share(const Place& place, uint64_t offset);

 private:
  SharedFiles();
  uint32_t first_chunk_of(uint64_t checksum, uint64_t size);

  FileDescriptor file_;
  simclock_shared_files& memory_;
  std::map<std::pair<uint64_t, uint64_t>, uint32_t> first_chunks_;  // By checksum and size.
  uint32_t next_chunk_ = 1;
};

}  // namespace simclock::vm
