#pragma once

#include <algorithm>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <map>
#include <vector>

#include "guest/kernel/files/disk/file_pages.h"
#include "guest/kernel/files/storage/ranges.h"
#include "guest/kernel/files/tree/file_sync.h"
#include "guest/kernel/files/tree/node.h"

namespace simclock::kernel {

class RegularFile;

// ext4's rules for how one file's bytes depend on the journal, and the journal's commits on them. ext4 gives a new page
// its place only as it writes it, and that, with the size that covers it, is a change for the journal. So a sync of new
// pages must write the journal, and any commit saves the pages that a program has had written early. Those that had
// their places already need only a flush, and so any sync.
//
// A sync may fail, or end after a later one. So nothing counts as saved until `save` or `note_saved` says so.
//
// What Linux would write by itself, for its age or for lack of memory, does not count: see
// journal/decisions/files/power-loss.md. It is on its volume's list while a sync may have something of it to save.
class OrderedData
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  OrderedData(RegularFile& file, Transaction made_in);

  [[nodiscard]] RegularFile& file() const { return file_; }

  // What is written to those pages from now on is safe only with the running transaction.
  void note_layout_change(Pages pages);
  // `old_size` is the file's before the write. Gives whether the write changes more in the journal than times.
  bool note_write(uint64_t offset, uint64_t length, uint64_t old_size);
  // Before the disk learns that those pages hold data.
  void before_data(uint64_t offset, uint64_t length, bool is_direct = false);
  void note_direct_write(uint64_t offset, uint64_t length);
  // For any change but a direct write.
  void before_cached_change(uint64_t offset, uint64_t length);
  // ext4 zeroes a page from or up to that offset. If the page has its place, this transaction's commit writes all of
  // it.
  void note_zeroing_at(uint64_t offset);
  // After a truncation, even to the same size.
  void note_size();
  // The journal is to have at least that size.
  void note_extension(uint64_t size) { size_in_journal_ = std::max(size_in_journal_, size); }
  void note_sync(ChangeAges::Mark mark, uint64_t offset, uint64_t length);
  void note_saved(ChangeAges::Mark mark, FileRange bytes);
  [[nodiscard]] Transaction layout_changed_in() const { return layout_changed_in_; }

  // As sync_file_range does. A sync saves those of the pages that have been written by then.
  void write_early(uint64_t offset, uint64_t length) { write_early(offset, length, false); }
  // ext4's auto_da_alloc, for a file that takes another's name, or is closed after it was cut to nothing. Many programs
  // replace a file so, with no sync. A commit waits for these pages.
  void note_replacement();
  void note_close();
  void note_gone();

  // For any file's sync, in this order. The second is given the transaction that it commits, or 0.
  using Parts = std::vector<std::pair<ChangeAges::Mark, FileRanges>>;
  void gather_direct_writes();
  Parts parts_saved_by(Transaction commit, DiskWork& work);
  void save(const Parts& parts);
  void lose_power();

 private:
  struct EarlyWrite {
    FileSync sync;
    Transaction transaction = 0;
    uint64_t size = 0;  // The file's.
    FileRanges unsaved;
    bool is_awaited = false;
    bool is_in_a_sync = false;
    // As it stood then: what moves its pages later cannot take the write back.
    std::map<Transaction, FileRanges> placed_in;
  };

  [[nodiscard]] Transaction running() const;
  void write_early(uint64_t offset, uint64_t length, bool is_awaited);
  ChangeAges::Mark add_early_write(FileRange bytes, bool is_awaited);
  // Leaves those of the bytes whose writes have been started, and that the disk has yet to take.
  void keep_unwritten(FileRanges& bytes) const;
  // Once their transaction has ended, and before they change again.
  void gather_zeroed_pages();
  void note_what_is_written();
  void drop_writes_repeated_by(ChangeAges::Mark mark);
  // What of it has its place on the disk, once that transaction is committed.
  [[nodiscard]] FileRanges savable(const EarlyWrite& write, Transaction commit) const;
  void place(FileRange bytes);
  template <class Predicate>
  void abandon_if(Predicate is_useless);
  // Where its last page ends, unless that is a hole.
  [[nodiscard]] uint64_t end_of_last_page() const;
  void join_next_sync();

  // All ranges are of whole pages.
  RegularFile& file_;
  Transaction layout_changed_in_;
  std::map<Transaction, FileRanges> placed_in_;
  FileRanges new_;  // They have data for the first time, and no write of it has begun.
  // Those that had no room either, until they are saved, with the first sync that can do so.
  FileRangeMap<ChangeAges::Mark> never_saved_;
  ChangeAges::Mark next_sync_ = 0;
  bool is_being_rewritten_ = false;
  // Up to here an append needs no new place, so it changes the journal at once.
  uint64_t placed_end_ = 0;
  uint64_t size_in_journal_;
  FileRanges zeroed_;
  Transaction zeroed_in_ = 0;
  FileRanges written_directly_;
  std::map<ChangeAges::Mark, EarlyWrite> early_writes_;
  std::map<ChangeAges::Mark, FileRanges> unwritten_;  // Of those.
};

}  // namespace simclock::kernel
