#include "guest/kernel/files/tree/ordered_data.h"

#include <algorithm>
#include <utility>

#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {
namespace {

// A page that is dirty may also have been written, and changed again since.
bool is_unwritten(const Disk& disk, Pages pages) {
  return !disk.cache.dirty().first_in(pages).empty() && disk.started_writes(pages).has_transfers();
}

}  // namespace

OrderedData::OrderedData(RegularFile& file, Transaction made_in)
    : file_(file), layout_changed_in_(made_in), placed_end_(machine::page_ceil(file.size())) {}

Transaction OrderedData::running() const { return file_.volume().journal().running(); }

void OrderedData::join_next_commit() {
  if (!is_linked()) {
    file_.volume().add_to_commits(*this);
  }
}

uint64_t OrderedData::end_of_last_page() const {
  const uint64_t size = file_.size();
  const FilePages& pages = *file_.pages();
  return size > 0 && pages.disk().with_data.contains(pages.touched_by(size - 1, 1)) ? machine::page_ceil(size) : 0;
}

void OrderedData::note_layout_change() { layout_changed_in_ = running(); }

bool OrderedData::note_write(uint64_t offset, uint64_t length, uint64_t old_size) {
  const bool does = offset + length > old_size && std::max(offset, old_size) < placed_end_;
  if (does) {
    note_layout_change();
  }
  return does;
}

void OrderedData::note_new_pages(Pages pages, Novelty novelty) {
  if (novelty != Novelty::kNone) {
    new_pages_ = new_pages_.empty()
                     ? pages
                     : Pages{std::min(new_pages_.first, pages.first), std::max(new_pages_.end, pages.end)};
    has_unplaced_pages_ |= novelty == Novelty::kDataAndRoom;
  }
}

void OrderedData::note_direct_write(uint64_t offset, uint64_t length) {
  written_directly_ += FileRange(offset, offset + length);
  join_next_commit();
}

void OrderedData::note_size() {
  const uint64_t size = file_.size();
  note_layout_change();
  is_being_rewritten_ |= size == 0;
  placed_end_ = machine::page_ceil(size) <= placed_end_ ? end_of_last_page() : placed_end_;
  new_pages_ = new_pages_.within(Pages::touched_by(0, size));
  has_unplaced_pages_ &= !new_pages_.empty();
  written_directly_ -= FileRange(size, UINT64_MAX);
}

void OrderedData::note_sync(uint64_t offset, uint64_t length) {
  const Pages placed = new_pages_.within(Pages::touched_by(offset, length));
  if (!placed.empty()) {
    note_layout_change();
    new_pages_.first = placed.first == new_pages_.first ? placed.end : new_pages_.first;
    has_unplaced_pages_ &= !new_pages_.empty();
  }
  if (offset < file_.size() && offset + length >= file_.size()) {
    placed_end_ = end_of_last_page();
  }
  if (!written_directly_.empty()) {
    written_directly_ -= FileRange(offset, offset + length);
  }
}

template <class Predicate>
void OrderedData::abandon_if(Predicate is_useless) {
  for (; !early_writes_.empty() && is_useless(early_writes_.back()); early_writes_.pop_back()) {
    file_.abandon_sync(early_writes_.back().sync);
  }
}

void OrderedData::write_early(uint64_t offset, uint64_t length, bool is_awaited) {
  const FilePages& pages = *file_.pages();
  pages.disk().start_writing(pages.touched_by(offset, length));
  if (!file_.has_unsynced_changes()) {
    return;
  }
  // No commit can fall between two writes of one transaction, so the bytes of the first need not be kept.
  abandon_if([&](const EarlyWrite& earlier) {
    const bool is_repeated = earlier.transaction == running() &&
                             earlier.sync.pages.within(Pages::touched_by(offset, length)) == earlier.sync.pages;
    is_awaited |= is_repeated && earlier.is_awaited;
    return is_repeated;
  });
  early_writes_.push_back({file_.begin_sync(offset, length), running(), is_awaited});
  join_next_commit();
}

void OrderedData::note_replacement() {
  if (has_unplaced_pages_) {
    write_early(0, RegularFile::kLargestSize, true);
  }
}

void OrderedData::note_close() {
  if (std::exchange(is_being_rewritten_, false)) {
    note_replacement();
  }
}

// The commit that would save these also deletes the file.
void OrderedData::note_gone() {
  abandon_if([&](const EarlyWrite& write) { return write.transaction == running(); });
  written_directly_.clear();
}

void OrderedData::begin_commit(DiskWork& work) {
  for (const FileRange& range : std::exchange(written_directly_, {})) {
    early_writes_.push_back({file_.begin_sync(range.lower(), range.upper() - range.lower()), running(), true});
  }
  const FilePages& pages = *file_.pages();
  for (EarlyWrite& write : early_writes_) {
    const Pages on_disk = pages.on_disk(write.sync.pages).within(pages.all());
    if (write.is_awaited) {
      pages.disk().cache.dirty().for_each_in(on_disk, [&](Pages run) { work.runs_to_write.push_back(run); });
    } else if (is_unwritten(pages.disk(), on_disk)) {
      write.transaction = running() + 1;
    }
  }
}

void OrderedData::finish_commit(Transaction transaction) {
  std::erase_if(early_writes_, [&](const EarlyWrite& write) {
    if (write.transaction <= transaction) {
      file_.finish_sync(write.sync);
    }
    return write.transaction <= transaction;
  });
  if (early_writes_.empty() && written_directly_.empty()) {
    unlink();
  }
}

void OrderedData::lose_power() {
  unlink();
  abandon_if([](const EarlyWrite&) { return true; });
  written_directly_.clear();
  new_pages_ = {};
  has_unplaced_pages_ = is_being_rewritten_ = false;
  placed_end_ = end_of_last_page();
}

}  // namespace simclock::kernel
