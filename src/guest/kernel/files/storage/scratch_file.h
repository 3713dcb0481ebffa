#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <functional>
#include <string>

#include "base/bytes.h"
#include "base/packet.h"

namespace simclock::kernel {

class ScratchFolder;

// Shared memory stays off the host's disk if a descriptor can be spared, since there each first store to a page is
// slow.
enum class Medium : uint8_t { kDisk, kMemory };

// A host file that holds what a guest wrote. It goes by a number, so the guest's renames and deletions never touch it.
class ScratchFile
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  ScratchFile(ScratchFolder& folder, Medium medium);
  ScratchFile(const ScratchFile&) = delete;
  ScratchFile& operator=(const ScratchFile&) = delete;
  ~ScratchFile();

  // Good until a few more files have been used. From now on every write goes straight to the host.
  int descriptor_for_mapping();
  [[nodiscard]] uint64_t size() const { return size_; }

  void read(uint64_t offset, MutableByteView bytes) const;
  void write(uint64_t offset, ByteView bytes);
  void resize(uint64_t size);
  // Within the file's size.
  void fill_with_zeros(uint64_t offset, uint64_t length);

  // Visits [start, end) in order, leaving out chunks of zeros. Where the host keeps holes does not show.
  using ChunkVisitor = std::function<void(uint64_t offset, ByteView bytes)>;
  void for_each_chunk(uint64_t start, uint64_t end, const ChunkVisitor& visit) const;

 private:
  friend class ScratchFolder;
  [[nodiscard]] std::string path() const;
  void create() const;
  [[nodiscard]] bool create_in_memory() const;
  [[nodiscard]] int descriptor() const;
  // Where the first byte at or past `offset` is that the host does not keep as a hole.
  [[nodiscard]] uint64_t next_data(uint64_t offset) const;
  void write_through(uint64_t offset, ByteView bytes) const;
  // Writes out what the folder has gathered for this file, if anything.
  void catch_up() const;

  ScratchFolder& folder_;
  uint64_t number_;
  uint64_t size_ = 0;
  Medium medium_;
  bool mapped_ = false;
};

// A guest's subfolder of the worker's scratch folder. It is made when first needed.
class ScratchFolder {
 public:
  explicit ScratchFolder(GuestId guest);

  // The contents of every file, for a checkpoint.
  void save(ByteSink& image) const;
  void restore(ByteSource& image);
  // The guest is leaving this worker.
  void close_descriptors() const;

 private:
  friend class ScratchFile;
  [[nodiscard]] std::string path() const;

  // Small writes that follow one another, as to a log, are gathered into one. A guest has one such run at a time.
  struct Gathered {
    const ScratchFile* file = nullptr;
    uint64_t offset = 0;
    Bytes bytes;
  };

  Gathered gathered_;
  GuestId guest_;
  uint64_t next_number_ = 0;
  boost::intrusive::list<ScratchFile, boost::intrusive::constant_time_size<false>> files_;
};

}  // namespace simclock::kernel
