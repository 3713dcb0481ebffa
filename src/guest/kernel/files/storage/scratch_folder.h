#pragma once

#include <vector>

#include "guest/kernel/files/storage/cache_share.h"
#include "guest/kernel/files/storage/scratch_file.h"

namespace simclock::kernel {

// The files that a guest has written, and the caches of those that it has mapped.
class ScratchFolder {
 public:
  struct Mappings {
    // After it, each watched mapping asks before it uses these blocks, or else any. See ScratchFile::blocks_among.
    std::function<void(std::optional<Pages>)> close;
    std::function<size_t()> count_processes;
  };

  // The caches take no more than half the guest's memory, unless that is 0.
  ScratchFolder(GuestId guest, uint64_t memory_bytes, Mappings mappings);

  // The contents of every file, for a checkpoint.
  void save(ByteSink& image);
  void restore(ByteSource& image);
  // The guest is leaving this worker.
  void close_descriptors();

 private:
  friend class ScratchFile;
  void note_unmapped(ScratchFile& file);
  void make_room_for(uint64_t bytes);

  // Small writes that follow one another, as to a log, are gathered into one. A guest has one such run at a time.
  struct Gathered {
    ScratchFile* file = nullptr;
    uint64_t offset = 0;
    Bytes bytes;
  };

  Gathered gathered_;
  GuestId guest_;
  MemoryFiles memory_files_;
  CacheShare share_;
  Mappings mappings_;
  uint64_t bytes_open_to_stores_ = 0;     // In caches that can be emptied.
  uint64_t bytes_summed_while_open_ = 0;  // Since the mappings were last closed.
  // Blocks leave the caches in turn, from here on.
  uint64_t next_file_to_shrink_ = 0;
  uint64_t next_block_to_evict_ = 0;
  uint64_t next_number_ = 0;
  boost::intrusive::list<ScratchFile, boost::intrusive::constant_time_size<false>> files_;
  std::vector<ScratchFile*> lately_mapped_;  // They keep their caches, in case they are mapped again. Oldest first.
};

}  // namespace simclock::kernel
