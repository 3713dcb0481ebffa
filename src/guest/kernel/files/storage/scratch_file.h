#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <functional>
#include <memory>

#include "guest/kernel/files/disk/page_set.h"
#include "guest/kernel/files/storage/block_list.h"
#include "guest/kernel/files/storage/memory_files.h"

namespace simclock::kernel {

class HostPath;
class ScratchFolder;

// What a guest wrote, in the host's store of blocks. All that is read from the disk is checked. A mapping cannot be, so
// it is of a cache in the host's memory, into which blocks are read as they are used.
class ScratchFile final
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  explicit ScratchFile(ScratchFolder& folder);
  // Only a cache, for mapping a file of the host. It cannot be changed.
  ScratchFile(ScratchFolder& folder, const HostPath& original, uint64_t size);
  ScratchFile(const ScratchFile&) = delete;
  ScratchFile& operator=(const ScratchFile&) = delete;
  ~ScratchFile();

  [[nodiscard]] uint64_t size() const { return size_; }
  void read(uint64_t offset, MutableByteView bytes) const;
  void write(uint64_t offset, ByteView bytes);
  void resize(uint64_t size);
  // Within the file's size.
  void fill_with_zeros(uint64_t offset, uint64_t length);

  // Within both sizes. It copies no bytes where the blocks of the two line up.
  void copy_from(const ScratchFile& source, uint64_t source_offset, uint64_t offset, uint64_t length);

  // Its tail is the rest of its last page. A mapping can store there, and the bytes join the file if it grows.
  void clear_tail() const;

  // Visits [start, end) in order, leaving out chunks of zeros. Where the host keeps holes does not show.
  using ChunkVisitor = std::function<void(uint64_t offset, ByteView bytes)>;
  void for_each_chunk(uint64_t start, uint64_t end, const ChunkVisitor& visit) const;

  // The same without reading them. The last block ends in zeros.
  void for_each_block_run(const BlockList::RunVisitor& visit);

  // What is memory to the guest stays cached while it is mapped.
  void add_mapping(bool is_memory = false);
  void drop_mapping();
  // The rest are for a file that has a mapping. See machine::Mappable.
  [[nodiscard]] int descriptor_for_mapping() const;
  void before_load(Pages blocks);
  void before_store(Pages blocks);
  [[nodiscard]] bool is_worth_loading(Pages blocks) const;
  void hold_whole(bool takes_stores);
  [[nodiscard]] bool tracks_stores() const { return cache_->tracks_stores; }
  // The blocks of all a guest's files have one numbering, beyond that of its disk's pages. Gives this file's own
  // numbers.
  [[nodiscard]] Pages blocks_among(Pages numbered) const;

 private:
  friend class ScratchFolder;

  struct Cache {
    MemoryFiles::Handle memory;  // As long as the file, with zeros where nothing is held.
    PageSet held;                // It has all that a mapping can reach without notice, past the file's end too.
    // These are parts of that.
    PageSet open_to_stores;
    PageSet unstored;  // They may differ from the file's blocks in the store. It has all that are open.
    uint64_t counted_bytes = 0;
    uint64_t counted_open_bytes = 0;
    // These last until the file has no mapping.
    bool is_memory = false;
    bool is_whole = false;
    bool takes_unseen_stores = false;
    bool tracks_stores = false;

    [[nodiscard]] bool must_stay() const { return is_memory || is_whole; }
  };

  [[nodiscard]] Pages blocks() const { return Pages::touched_by(0, size_); }
  // Empty unless the file ends within a block that is cached.
  [[nodiscard]] Pages block_with_tail() const;
  void visit_tail(const std::function<void(MutableByteView)>& visit) const;
  // Calls `visit(offset, part, is_cached)` for each run of the bytes.
  template <class View, class Visit>
  void split(uint64_t offset, View bytes, Visit visit) const;
  // Where the first byte at or past `offset` is that may not be zero.
  [[nodiscard]] uint64_t next_data(uint64_t offset) const;

  void write_through(uint64_t offset, ByteView bytes);
  void write_to_memory(uint64_t offset, ByteView bytes) const;
  // Writes out what the folder has gathered for this file, if anything.
  void catch_up() const;

  void load(Pages blocks);
  // It asks `may_go_on` now and then, with how much it is about to store, and returns whether it has finished.
  bool write_back(Pages blocks, const std::function<bool(uint64_t)>& may_go_on = {});
  void recount_cache();
  [[nodiscard]] Pages numbers_of_blocks() const;
  // Takes up to so many blocks out of the cache. Returns where to go on, which is 0 if it has reached the end.
  uint64_t evict(uint64_t first, uint64_t count);
  // These are for when no mapping has anything open.
  void note_closed();
  void remove_cache();

  // The bytes that a checkpoint reads for no other reason than that they are open.
  [[nodiscard]] uint64_t bytes_open_to_stores() const;
  // Returns false if the checkpoint has failed for lack of room.
  bool save(ByteSink& image);
  void check_unchanged() const;
  void note_stored();
  void restore(ByteSource& image);

  ScratchFolder& folder_;
  uint64_t size_ = 0;
  uint64_t number_;  // Among its guest's.
  BlockList list_;
  std::unique_ptr<HostPath> original_;
  std::unique_ptr<Cache> cache_;  // While it is mapped, and for a while after.
  uint32_t mappings_ = 0;
};

}  // namespace simclock::kernel
