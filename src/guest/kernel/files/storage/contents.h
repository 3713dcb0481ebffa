#pragma once

#include <cstdint>
#include <memory>
#include <variant>

#include "base/bytes.h"
#include "guest/kernel/files/storage/host_path.h"
#include "guest/kernel/files/storage/scratch_folder.h"

namespace simclock::kernel {

// The bytes of a regular file. They are the host's until the first change. After that a tiny file is held in the
// arena, and any other in a scratch file.
class Contents {
 public:
  explicit Contents(ScratchFolder& folder, ByteView bytes = {});
  Contents(ScratchFolder& folder, HostPath original, uint64_t size);

  [[nodiscard]] uint64_t size() const;
  // Null once it has been changed, or if it never was the host's.
  [[nodiscard]] const HostPath* original() const;

  // Within the size.
  void read(uint64_t offset, MutableByteView bytes) const;
  void fill_with_zeros(uint64_t offset, uint64_t length);
  void flip(uint64_t offset, uint8_t bits);

  void write(uint64_t offset, ByteView bytes);
  void resize(uint64_t size);
  void copy_from(const Contents& source, uint64_t source_offset, uint64_t offset, uint64_t length);
  // May leave out stretches of zeros.
  void for_each_chunk(const ScratchFile::ChunkVisitor& visit, uint64_t start = 0, uint64_t end = UINT64_MAX) const;

  // The same without reading them, unless they have yet to enter the host's store.
  void for_each_block_run(const BlockList::RunVisitor& visit) { scratch_file().for_each_block_run(visit); }

  // See ScratchFile::clear_tail.
  void clear_tail() const;
  // Moves the bytes to a scratch file for good, so that they can be mapped.
  ScratchFile& scratch_file();

 private:
  struct Original {
    HostPath path;
    uint64_t size;
  };

  // Null if a file that ends at `end` belongs in a scratch file.
  Bytes* tiny_bytes_up_to(uint64_t end);

  ScratchFolder& folder_;
  std::variant<Bytes, Original, std::unique_ptr<ScratchFile>> held_;
};

}  // namespace simclock::kernel
