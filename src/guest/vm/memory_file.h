#pragma once

#include "base/bytes.h"
#include "base/file_descriptor.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {

// A VM's physical memory, which its kernel's processes and the worker all map. It begins as zeros, which take no room.
class MemoryFile {
 public:
  explicit MemoryFile(uint64_t bytes);
  // With what `save` wrote.
  explicit MemoryFile(ByteSource& image);
  MemoryFile(const MemoryFile&) = delete;
  ~MemoryFile();

  [[nodiscard]] const FileDescriptor& descriptor() const { return file_; }
  // Throws VmFailure unless the VM has all of them.
  [[nodiscard]] MutableByteView at(uint64_t address, uint64_t bytes) const;
  // While the kernel stands still. `unchanged` are as at the last save, and in rising order.
  void save(ByteSink& image, std::span<const simclock_buffer> unchanged) const;

 private:
  // The first stretch of pages from `address` on that the host has given room to. It is empty if there is none.
  [[nodiscard]] ByteView first_used(uint64_t address) const;

  FileDescriptor file_;
  MutableByteView bytes_;
};

}  // namespace simclock::vm
