#pragma once

#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <list>

#include "guest/kernel/files/disk/file_pages.h"
#include "guest/kernel/files/storage/ranges.h"
#include "guest/kernel/files/tree/file_sync.h"
#include "guest/kernel/files/tree/node.h"

namespace simclock::kernel {

class RegularFile;

// ext4's rules for how one file's bytes depend on the journal, and the journal's commits on them. ext4 gives a new page
// its place only as it writes it, and that, with the size that covers it, is a change for the journal. So a sync of new
// pages must write the journal, and any commit saves the pages that a program has had written early.
//
// What Linux would write by itself, for its age or for lack of memory, does not count: see journal/power-loss.md.
// It is on its volume's list while a commit may have something of it to save.
class OrderedData
    : public boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
 public:
  OrderedData(RegularFile& file, Transaction made_in);

  void note_layout_change();
  // `old_size` is the file's before the write. Gives whether the write changes more in the journal than times.
  bool note_write(uint64_t offset, uint64_t length, uint64_t old_size);
  void note_new_pages(Pages pages, Novelty novelty);
  void note_direct_write(uint64_t offset, uint64_t length);
  // After a truncation, even to the same size.
  void note_size();
  void note_sync(uint64_t offset, uint64_t length);
  [[nodiscard]] Transaction layout_changed_in() const { return layout_changed_in_; }

  // As sync_file_range does. A commit saves the pages if they have been written by then.
  void write_early(uint64_t offset, uint64_t length) { write_early(offset, length, false); }
  // ext4's auto_da_alloc, for a file that takes another's name, or is closed after it was cut to nothing. Many programs
  // replace a file so, with no sync. A commit waits for these pages.
  void note_replacement();
  void note_close();
  void note_gone();

  // The first comes just before the running transaction ends.
  void begin_commit(DiskWork& work);
  void finish_commit(Transaction transaction);
  void lose_power();

 private:
  struct EarlyWrite {
    FileSync sync;
    Transaction transaction = 0;
    bool is_awaited = false;
  };

  [[nodiscard]] Transaction running() const;
  void write_early(uint64_t offset, uint64_t length, bool is_awaited);
  template <class Predicate>
  void abandon_if(Predicate is_useless);
  // Where its last page ends, unless that is a hole.
  [[nodiscard]] uint64_t end_of_last_page() const;
  void join_next_commit();

  RegularFile& file_;
  Transaction layout_changed_in_;
  Pages new_pages_;  // Counted from the file's start. They include all that have had data for the first time.
  bool has_unplaced_pages_ = false;
  bool is_being_rewritten_ = false;
  // Up to here an append needs no new place, so it changes the journal at once.
  uint64_t placed_end_ = 0;
  FileRanges written_directly_;
  std::list<EarlyWrite> early_writes_;
};

}  // namespace simclock::kernel
