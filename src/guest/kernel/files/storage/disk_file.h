#pragma once

#include <cstdint>
#include <string>

#include "base/file_blocks.h"
#include "base/packet.h"
#include "guest/kernel/files/disk/page_set.h"

namespace simclock::kernel {

// Further than any file or mapping reaches.
inline constexpr Pages kAllBlocks{0, uint64_t{1} << 51};

// A numbered file in a guest's scratch folder, which is made by the first write. It checks nothing, and reads as zeros
// past its end. A failure of the host ends the worker.
class DiskFile {
 public:
  DiskFile(GuestId guest, uint64_t number) : guest_(guest), number_(number) {}
  DiskFile(const DiskFile&) = delete;
  DiskFile& operator=(const DiskFile&) = delete;
  ~DiskFile();

  [[nodiscard]] uint64_t number() const { return number_; }
  [[nodiscard]] std::string path() const;

  void read(uint64_t offset, MutableByteView bytes) const;
  void write(uint64_t offset, ByteView bytes);
  // From another open file, sharing its blocks if the file system can. Returns whether the host could.
  bool copy_in(Pages blocks, int source, uint64_t source_offset);
  void clear(Pages blocks);
  void cut(uint64_t size);

  // See LentFile.
  [[nodiscard]] LentFile paths_for_lending() const;
  void lend(Pages blocks);
  void end_lending();
  // For a guest that has come to another worker, which has no such file yet.
  void forget();

 private:
  [[nodiscard]] int descriptor() const;
  void create();
  void before_replacing(Pages blocks);

  GuestId guest_;
  bool exists_ = false;
  uint64_t number_;
  PageSet lent_;  // And not replaced since.
};

}  // namespace simclock::kernel
