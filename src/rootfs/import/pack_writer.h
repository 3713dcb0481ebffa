#pragma once

#include <filesystem>
#include <string>

#include "base/content_id.h"
#include "rootfs/import/stream.h"
#include "rootfs/index.h"

namespace simclock::rootfs {

// Writes a packed image, followed by the sums of its blocks, as hosts keep a large file. Failures of the disk throw
// std::system_error.
class PackWriter {
 public:
  explicit PackWriter(const std::filesystem::path& file);

  // Sets `file`'s place, size and checksum. Its size must be the one that was announced.
  void add_contents(const Stream& contents, Entry& file);
  ContentId finish(ByteView index, const std::string& config);

 private:
  [[nodiscard]] uint64_t size() const { return written_ + pending_.size(); }
  void write_all_so_far();
  void add(ByteView bytes);
  void pad_to_block();
  void write_whole_blocks();

  FileDescriptor output_;
  uint64_t written_ = 0;
  Bytes pending_;
  std::vector<uint64_t> sums_;
};

}  // namespace simclock::rootfs
