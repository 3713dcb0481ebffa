#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/packet.h"
#include "guest/kernel/files/storage/block_sums.h"
#include "guest/kernel/files/storage/memory_files.h"

namespace simclock::kernel {

class ScratchFolder;

// A host file that holds what a guest wrote. It goes by a number, so the guest's renames and deletions never touch it.
// All that is read from it is checked. A mapping cannot be, so a mapped file moves into the host's memory.
class ScratchFile final
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>,
      private SummedFile {
 public:
  explicit ScratchFile(ScratchFolder& folder);
  ScratchFile(const ScratchFile&) = delete;
  ScratchFile& operator=(const ScratchFile&) = delete;
  ~ScratchFile();

  void add_mapping();
  void drop_mapping();
  // Before a mapping can change it. From then on, each checkpoint must read it all.
  void expect_stores() { takes_stores_ = true; }
  // While it has a mapping. Good until a few more files have been used.
  [[nodiscard]] int descriptor_for_mapping() const { return descriptor(); }
  [[nodiscard]] uint64_t size() const { return size_; }

  void read(uint64_t offset, MutableByteView bytes) const;
  void write(uint64_t offset, ByteView bytes);
  void resize(uint64_t size);
  // Within the file's size.
  void fill_with_zeros(uint64_t offset, uint64_t length);

  // Its tail is the rest of its last page. A mapping can store there, and the bytes join the file if it grows.
  void clear_tail() const;

  // Visits [start, end) in order, leaving out chunks of zeros. Where the host keeps holes does not show.
  using ChunkVisitor = std::function<void(uint64_t offset, ByteView bytes)>;
  void for_each_chunk(uint64_t start, uint64_t end, const ChunkVisitor& visit) const;

 private:
  friend class ScratchFolder;
  [[nodiscard]] uint64_t sum_of(uint64_t block) const override { return sums_.at(block); }
  void read_unchecked(uint64_t offset, MutableByteView bytes) const override;

  void save(ByteSink& image) const;
  // For a file in memory that ends within a page. Only a mapping reaches those bytes.
  void visit_tail(const std::function<void(MutableByteView)>& visit) const;
  // It differs whenever the bytes of that stretch do. Not for a file that takes stores.
  [[nodiscard]] uint64_t name_of(uint64_t start, uint64_t end) const;
  void note_change(uint64_t start, uint64_t end);

  [[nodiscard]] bool is_in_memory() const { return memory_.number >= 0; }
  [[nodiscard]] std::string path() const;
  [[nodiscard]] int descriptor() const;
  // Where the first byte at or past `offset` is that may not be zero.
  [[nodiscard]] uint64_t next_data(uint64_t offset) const;
  void write_through(uint64_t offset, ByteView bytes);
  void write_to_disk(uint64_t offset, ByteView bytes);
  void write_to_memory(MemoryFiles::Handle memory, uint64_t offset, ByteView bytes) const;
  // Each is for bytes that are about to be written.
  void update_sums(uint64_t offset, ByteView bytes);
  void update_sum_within_block(uint64_t offset, ByteView bytes);
  // Writes out what the folder has gathered for this file, if anything.
  void catch_up() const;

  // Whether an unmapped file in memory has since been given as many bytes as it would have to copy to leave.
  bool outgrows_memory(uint64_t more_bytes);
  void move_to_memory();
  void move_to_disk();
  void remove_from_disk();

  ScratchFolder& folder_;
  uint64_t number_;
  uint64_t size_ = 0;
  BlockSums sums_;              // Unless it is in memory.
  bool is_on_disk_ = false;     // The host's file is made by the first write.
  MemoryFiles::Handle memory_;  // A restore replaces it.
  uint32_t mappings_ = 0;
  // In memory it has no sums, so its changes are numbered.
  uint64_t changes_ = 0;
  uint64_t last_change_of_all_ = 0;
  BlockSums last_changes_;  // By stretch.
  bool takes_stores_ = false;
  // Since its last mapping went:
  uint32_t idle_rounds_ = 0;
  uint64_t bytes_written_ = 0;
  // It doubles whenever the file has been put back, so that one which is mapped now and then is seldom copied.
  uint32_t patience_ = 1;
};

// A guest's subfolder of the worker's scratch folder. It is made when first needed.
class ScratchFolder {
 public:
  explicit ScratchFolder(GuestId guest);

  // The contents of every file, for a checkpoint.
  void save(ByteSink& image) const;
  void restore(ByteSource& image);
  // After this is called, call the next now and then, until it says that no large file is left to wait for.
  std::function<void()> on_large_unmapped = [] {};
  bool put_back_idle_files();
  // The guest is leaving this worker.
  void close_descriptors() const;

 private:
  friend class ScratchFile;
  [[nodiscard]] std::string path() const;
  void note_unmapped(ScratchFile& file);

  // Small writes that follow one another, as to a log, are gathered into one. A guest has one such run at a time.
  struct Gathered {
    ScratchFile* file = nullptr;
    uint64_t offset = 0;
    Bytes bytes;
  };

  Gathered gathered_;
  GuestId guest_;
  MemoryFiles memory_files_;
  uint64_t next_number_ = 0;
  boost::intrusive::list<ScratchFile, boost::intrusive::constant_time_size<false>> files_;
  std::vector<ScratchFile*> lately_mapped_;  // Still in memory, in case they are mapped again. The oldest is first.
};

}  // namespace simclock::kernel
