#pragma once

#include <fcntl.h>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <memory>
#include <optional>

#include "guest/authors.h"
#include "guest/corruption_notes.h"
#include "guest/disk_faults.h"
#include "guest/kernel/files/disk/file_pages.h"
#include "guest/kernel/files/disk/mapped_reads.h"
#include "guest/kernel/files/disk/memory_pages.h"
#include "guest/kernel/files/storage/contents.h"
#include "guest/kernel/files/storage/undo_log.h"
#include "guest/kernel/files/tree/change_ages.h"
#include "guest/kernel/files/tree/file_claims.h"
#include "guest/kernel/files/tree/file_sync.h"
#include "guest/kernel/files/tree/lent_bytes.h"
#include "guest/kernel/files/tree/node.h"
#include "guest/kernel/files/tree/ordered_data.h"
#include "guest/kernel/files/tree/sync_losses.h"
#include "guest/kernel/files/user_buffer.h"
#include "guest/machine/mappable.h"

namespace simclock::kernel {

struct WriteTurn;

// It is on its drive's list while it has changes that are not synced.
class RegularFile
    : public Node,
      public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  // Within what any host's file system allows, so that no guest meets the host's limit.
  static constexpr uint64_t kLargestSize = FilePages::kMostBytes;

  explicit RegularFile(const NodeInfo& info, ByteView bytes = {});
  RegularFile(const NodeInfo& info, HostPath original, uint64_t size);

  [[nodiscard]] const Contents& contents() const { return contents_; }
  void for_each_block_run(const BlockList::RunVisitor& visit) { contents_.for_each_block_run(visit); }
  [[nodiscard]] uint64_t size() const { return contents_.size(); }
  // For an offset within the file. Only those of the guest's own making count as holes, never the host's.
  [[nodiscard]] uint64_t next_data(uint64_t offset) const;
  [[nodiscard]] uint64_t next_hole(uint64_t offset) const;

  // The pages that hold anything but zeros, cut to these bytes. It reads all that have been written.
  [[nodiscard]] FileRanges nonzero_pages(uint64_t offset, uint64_t length) const;

  void describe(struct stat& status) const override;
  Result<std::shared_ptr<File>> open(Process& process, int flags) override;
  [[nodiscard]] Status check_access(const Credentials& who, int wanted) const override;

  Result<size_t> read(uint64_t offset, UserBuffer& buffer) const;
  Result<size_t> write(uint64_t offset, UserBuffer& buffer);
  Loans& loans() { return loans_; }
  // Comes before a write that is not direct.
  void before_cached_change(uint64_t offset, uint64_t length);
  // See OrderedData.
  void note_zeroing_at(uint64_t offset);
  // See Disk::Lock. These do nothing for a file in memory, or a block device.
  void lock_until(bool is_sole, Instant until);
  void hold_caller_for_lock(bool is_sole);
  Status resize(uint64_t size);
  Status fill_with_zeros(uint64_t offset, uint64_t length, UndoLog::Kind how = UndoLog::Kind::kHole);
  // How many of these bytes its mount has room for.
  uint64_t room_for(uint64_t offset, uint64_t length);
  void reserve(uint64_t offset, uint64_t length);
  // For an fallocate up to there, within the file: ext4 journals a size that covers it, which unsynced appends do not.
  void journal_size_up_to(uint64_t end);
  // From the cache. The file must have pages on the disk.
  void drop_clean_pages(uint64_t offset, uint64_t length);

  // `may_write` is for a shared mapping of a file that is open for writing; `writes` if it starts with PROT_WRITE.
  // The mapping keeps the claim.
  std::shared_ptr<machine::Mappable> map(bool may_write, bool writes = false, FileClaims::Claim claim = {});
  [[nodiscard]] bool is_mapped_for_writing() const { return writable_mappings_ > 0; }

  // The file that was mapped; null if it is something else.
  static RegularFile* behind(machine::Mappable& mapping);
  // As on Linux, the file is then not closed until the mapping has gone.
  static void keep_open(machine::Mappable& mapping, std::shared_ptr<File> file);
  static File* kept_open_by(machine::Mappable& mapping);
  // From now on that mapping of this file waits for each page of the disk as it is used, or takes room in memory.
  void read_on_demand(machine::Mappable& mapping);
  // From now on the first use of each of that mapping's pages enters the kernel, if the guest pays for it.
  void price_faults(machine::Mappable& mapping);
  // Puts those of the pages that it has into that mapping's page tables, and gives how many are new there. Nothing if
  // the mapping's faults are free.
  std::optional<uint64_t> map_in(machine::Mappable& mapping, uint64_t offset, uint64_t length);
  // 0 unless it is of a file in memory.
  static uint64_t pages_of_memory_used_by(machine::Mappable& mapping);
  // Null unless it waits.
  static MappedReads* reads_of(machine::Mappable& mapping);
  // The latest run of addresses at which a private mapping has had first stores.
  static machine::Range& copied_in_order(machine::Mappable& mapping);
  // Makes pages that have their room dirty, and ready for that mapping's stores. Gives the instant until which their
  // writer is held back.
  Instant note_stores(machine::Mappable& mapping, uint64_t offset, uint64_t length);
  // How many of these bytes of whole pages are not past the end.
  [[nodiscard]] uint64_t bytes_within(uint64_t offset, uint64_t length) const;
  // Sets a byte for each page from that offset on that is in the guest's memory. They must not be past the end.
  void mark_resident_pages(machine::Mappable& mapping, uint64_t offset, MutableByteView resident);

  // None if it is on the disk.
  [[nodiscard]] const PageSet& pages_in_memory() const;
  // Null unless it is on the disk.
  FilePages* pages();
  // Null also if it is known to be cached whole, so that reading the host's programs leaves nothing to keep.
  FilePages* pages_to_read();
  // Whether it is an unchanged file of the host's packages, rather than data.
  [[nodiscard]] bool is_installed() const;

  // Whether any program's change to its bytes has reached the disk.
  [[nodiscard]] bool has_saved_bytes() const { return has_saved_bytes_; }
  [[nodiscard]] bool has_had_flips() const { return has_had_flips_; }
  [[nodiscard]] std::vector<guest::CorruptionNotes::Place> flipped_bytes() const;

  // For PendingSync and the journal.
  [[nodiscard]] bool has_unsynced_changes() const { return is_linked(); }
  // By CLOCK_MONOTONIC, no unsynced byte is older. Nothing if there is none.
  [[nodiscard]] std::optional<Duration> unsynced_since() const { return ages_.oldest(); }
  // Null until it has been changed, and unless it is on the disk.
  [[nodiscard]] OrderedData* ordered_data() const { return ordered_data_.get(); }
  // What Linux would have to commit for an fdatasync that has begun.
  [[nodiscard]] Transaction layout_changed_in() const;
  FileSync begin_sync(uint64_t offset, uint64_t length);
  // Those whose writes have failed.
  FileRanges pages_lost_by(const FileSync& sync);
  void finish_sync(const FileSync& sync);
  // For some of its pages. It goes on.
  void finish_part(const FileSync& sync, FileRange part, bool saves_size);
  void abandon_sync(const FileSync& sync);
  void finish_step(UndoLog::Mark step);
  // With a tear, some of their sectors stay.
  void lose_unsynced_changes(const std::optional<guest::Tear>& tear);
  // Those of its pages whose writes have failed, and that have left the cache, go back to what the disk has.
  void lose_failed_pages(Pages among);
  // In the cache and on the disk alike, and with no trace.
  void flip(uint64_t offset, uint8_t bits);
  // A program has got these bytes, or can get them unseen. Some may have been flipped.
  void note_read(uint64_t offset, uint64_t length) const;

  FileClaims claims;
  // F_SEAL_SEAL and the rest. Only memfd_create starts a file without that one.
  int seals;
  Status add_seals(int more);
  [[nodiscard]] bool is_sealed_against_writes() const { return (seals & (F_SEAL_WRITE | F_SEAL_FUTURE_WRITE)) != 0; }
  // Made by O_TMPFILE, so it may be linked though it has no name.
  bool awaits_name = false;
  // False for memory that lies in no mount, such as a memfd.
  bool takes_room = true;
  std::weak_ptr<WriteTurn> write_turn;

 protected:
  // For a raw device, all of which takes the disk's time to read.
  void fill_disk(uint64_t size);
  // As a direct write of zeros would, but at a cost to the host only for these bytes' pages that hold anything else.
  void zero_directly(uint64_t offset, uint64_t length);

 private:
  class Mapping;

  // Its mappings move to a copy of the guest's own, which changes can then reach.
  void leave_original();
  void before_new_bytes(uint64_t start, uint64_t end);
  // The same, for a change that a power loss undoes.
  void before_change(uint64_t start, uint64_t end);
  // Unlike that, it must come at instants that repeat.
  void note_age(uint64_t offset, uint64_t length);
  // Before a file grows, ext4 wipes what a mapping has stored past its end.
  void clear_tail_for(uint64_t new_size);
  OrderedData& changing_data();
  void note_unsynced();
  void add_writable_mapping();
  void drop_writable_mapping();
  // See Mappable.
  uint64_t take_room(uint64_t offset, uint64_t length);
  uint64_t fill_holes(uint64_t offset, uint64_t length);
  // For whole pages. Those past the end have none.
  uint64_t room_within(uint64_t offset, uint64_t length);
  void after_change(Change change = Change::kAny);
  void preserve_room(uint64_t offset, uint64_t length);
  void discard(uint64_t offset, uint64_t length);
  // After a change that the journal saves.
  void note_step(UndoLog::Step step);
  void watch_stores_again();
  void on_gone() override;
  void drop_bytes_if_gone();
  [[nodiscard]] guest::CorruptionNotes::Place place_of(uint64_t offset, uint64_t length) const;
  [[nodiscard]] uint64_t sum_of_sector_at(uint64_t offset) const;
  [[nodiscard]] bool has_unread_flips_in(uint64_t offset, uint64_t length) const;
  void forget_flips_in(uint64_t offset, uint64_t length) const;
  [[nodiscard]] bool takes_room_in_memory() const;
  [[nodiscard]] bool has_pages_in_memory() const { return !takes_room || takes_room_in_memory(); }
  [[nodiscard]] uint64_t pages_to_free() const;
  // Null unless it does.
  MemoryPages* memory_pages();
  void allocate_in_memory(MemoryPages& held, uint64_t offset, uint64_t length);

  Contents contents_;
  Loans loans_;
  bool was_given_;  // It began with bytes. In memory those take no room, and would be taken for holes.
  Transaction made_in_ = 0;
  std::unique_ptr<UndoLog> undo_;  // Only in a guest that may yet need it.
  std::optional<FilePages> pages_;
  std::unique_ptr<OrderedData> ordered_data_;
  std::unique_ptr<MemoryPages> memory_pages_;
  MemoryPages filled_;  // Of memory that takes no room: its pages, but for those that only thinned mappings have used.
  PageSet presumed_;    // What the faults of thinned mappings have stood for: see PageTables.
  uint64_t changes_ = 0;
  ChangeAges ages_;
  guest::Authors authors_;          // Of its bytes.
  guest::Authors unsaved_authors_;  // Since the disk was last shown to have all of them.
  SyncLosses losses_;
  uint32_t mappings_ = 0;
  uint32_t writable_mappings_ = 0;
  uint32_t mappings_that_may_write_ = 0;  // Those too that mprotect could make writable.
  bool is_translated_ = false;
  bool has_saved_bytes_ = false;
  bool has_had_flips_ = false;
};

}  // namespace simclock::kernel
