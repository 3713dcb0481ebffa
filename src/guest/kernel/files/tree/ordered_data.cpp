#include "guest/kernel/files/tree/ordered_data.h"

#include <algorithm>
#include <utility>

#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {

OrderedData::OrderedData(RegularFile& file, Transaction made_in)
    : file_(file),
      layout_changed_in_(made_in),
      placed_end_(machine::page_ceil(file.size())),
      size_in_journal_(file.size()) {}

Transaction OrderedData::running() const { return file_.drive().journal().running(); }

void OrderedData::join_next_sync() {
  if (!is_linked()) {
    file_.drive().add_to_syncs(*this);
  }
}

uint64_t OrderedData::end_of_last_page() const {
  const uint64_t size = file_.size();
  const FilePages& pages = *file_.pages();
  return size > 0 && pages.disk().with_data.contains(pages.touched_by(size - 1, 1)) ? machine::page_ceil(size) : 0;
}

void OrderedData::note_layout_change(Pages pages) {
  Journal& journal = file_.drive().journal();
  journal.note_placement();
  std::erase_if(placed_in_, [&](const auto& entry) { return journal.has_committed(entry.first); });
  layout_changed_in_ = journal.running();
  placed_in_[layout_changed_in_] += bytes_of_pages(pages);
}

bool OrderedData::note_write(uint64_t offset, uint64_t length, uint64_t old_size) {
  const bool does = offset + length > old_size && std::max(offset, old_size) < placed_end_;
  if (does) {
    note_layout_change(Pages::touched_by(old_size, offset + length - old_size));
    size_in_journal_ = std::max(size_in_journal_, std::min(offset + length, placed_end_));
  }
  return does;
}

void OrderedData::before_data(uint64_t offset, uint64_t length, bool is_direct) {
  const FilePages& pages = *file_.pages();
  const Novelty novelty = pages.novelty_of(offset, length);
  for (Pages rest = novelty != Novelty::kNone ? pages.touched_by(offset, length) : Pages{}; !rest.empty();) {
    const Pages old = pages.disk().with_data.first_in(rest);
    new_ += FileRange(pages.offset_of(rest.first), pages.offset_of(std::min(old.first, rest.end)));
    rest.first = old.end;
  }
  // A direct write's pages get their places at once.
  if (novelty == Novelty::kDataAndRoom && !is_direct) {
    never_saved_.set({bytes_of_pages(Pages::touched_by(offset, length)), next_sync_});
  }
}

void OrderedData::place(FileRange bytes) {
  for (const FileRange& part : parts_in(new_, bytes)) {
    note_layout_change(pages_of(part));
  }
  new_ -= bytes;
}

// Linux first writes what the cache has of those pages, so the disk gets them whole.
void OrderedData::note_direct_write(uint64_t offset, uint64_t length) {
  const FileRange bytes = bytes_of_pages(Pages::touched_by(offset, length));
  place(bytes);
  written_directly_ += bytes;
  join_next_sync();
}

void OrderedData::before_cached_change(uint64_t offset, uint64_t length) {
  gather_zeroed_pages();
  if (boost::icl::intersects(written_directly_, bytes_of_pages(Pages::touched_by(offset, length)))) {
    gather_direct_writes();
  }
}

void OrderedData::note_zeroing_at(uint64_t offset) {
  const FilePages& pages = *file_.pages();
  const FileRange page = bytes_of_pages(Pages::touched_by(offset, 1));
  if (offset != page.lower() && pages.disk().with_data.contains(pages.touched_by(offset, 1)) &&
      !boost::icl::intersects(new_, page)) {
    gather_zeroed_pages();
    zeroed_ += page;
    zeroed_in_ = running();
    join_next_sync();
  }
}

void OrderedData::gather_zeroed_pages() {
  if (zeroed_.empty() || zeroed_in_ == running()) [[likely]] {
    return;
  }
  const FileRanges zeroed = std::exchange(zeroed_, {});
  for (const FileRange& bytes : parts_in(zeroed, FileRange(0, file_.has_unsynced_changes() ? size_in_journal_ : 0))) {
    early_writes_.at(add_early_write(bytes, true)).transaction = zeroed_in_;
  }
}

void OrderedData::note_size() {
  const uint64_t size = size_in_journal_ = file_.size();
  note_layout_change({});
  is_being_rewritten_ |= size == 0;
  placed_end_ = machine::page_ceil(size) <= placed_end_ ? end_of_last_page() : placed_end_;
  const FileRange gone(machine::page_ceil(size), UINT64_MAX);
  new_ -= gone;
  never_saved_.erase(gone);
}

void OrderedData::note_sync(ChangeAges::Mark mark, uint64_t offset, uint64_t length) {
  next_sync_ = mark + 1;
  place(bytes_of_pages(Pages::touched_by(offset, length)));
  zeroed_ -= FileRange(offset, offset + length);
  if (offset < file_.size()) {
    size_in_journal_ = std::max(size_in_journal_, std::min(offset + length, file_.size()));
  }
  if (offset < file_.size() && offset + length >= file_.size()) {
    placed_end_ = end_of_last_page();
  }
}

void OrderedData::note_saved(ChangeAges::Mark mark, FileRange bytes) {
  for (const auto& [part, first_sync] : parts_in(never_saved_, bytes)) {
    if (first_sync <= mark) {
      never_saved_.erase(part);
    }
  }
}

template <class Predicate>
void OrderedData::abandon_if(Predicate is_useless) {
  std::erase_if(early_writes_, [&](const auto& entry) {
    if (!is_useless(entry.second)) {
      return false;
    }
    file_.abandon_sync(entry.second.sync);
    unwritten_.erase(entry.first);
    return true;
  });
}

ChangeAges::Mark OrderedData::add_early_write(FileRange bytes, bool is_awaited) {
  const FileSync sync = file_.begin_sync(bytes.lower(), bytes.upper() - bytes.lower());
  EarlyWrite write{sync, running(), file_.size(), FileRanges(bytes), is_awaited};
  for (const auto& [transaction, placed] : placed_in_) {
    for (const FileRange& part : parts_in(placed, bytes)) {
      write.placed_in[transaction] += part;
    }
  }
  early_writes_.emplace(sync.ages, std::move(write));
  join_next_sync();
  return sync.ages;
}

void OrderedData::write_early(uint64_t offset, uint64_t length, bool is_awaited) {
  note_what_is_written();  // While this write's pages cannot be taken for theirs.
  const FilePages& pages = *file_.pages();
  pages.disk().start_writing(pages.touched_by(offset, length));
  if (file_.has_unsynced_changes()) {
    const FileRange bytes(offset, offset + length);
    unwritten_.emplace(add_early_write(bytes, is_awaited), bytes);
    note_what_is_written();
  }
}

void OrderedData::keep_unwritten(FileRanges& bytes) const {
  const FilePages& pages = *file_.pages();
  const Disk& disk = pages.disk();
  std::vector<FileRange> unwritten;
  for (const Pages run :
       disk.started_writes(pages.on_disk(pages_of(boost::icl::hull(bytes))).within(pages.all())).runs_to_write) {
    disk.cache.dirty().for_each_in(run, [&](Pages dirty) {
      for (const FileRange& part :
           parts_in(bytes, FileRange(pages.offset_of(dirty.first), pages.offset_of(dirty.end)))) {
        unwritten.push_back(part);
      }
    });
  }
  bytes.clear();
  for (const FileRange& part : unwritten) {
    bytes += part;
  }
}

void OrderedData::note_what_is_written() {
  for (auto next = unwritten_.begin(); next != unwritten_.end();) {
    keep_unwritten(next->second);
    if (next->second.empty()) {
      drop_writes_repeated_by(next->first);
      next = unwritten_.erase(next);
    } else {
      ++next;
    }
  }
}

// No commit can fall between two writes of one transaction, so the bytes of the first need not be kept.
void OrderedData::drop_writes_repeated_by(ChangeAges::Mark mark) {
  for (const auto later = early_writes_.find(mark); later != early_writes_.begin();) {
    const auto earlier = std::prev(later);
    const EarlyWrite& write = earlier->second;
    if (write.transaction != later->second.transaction || write.is_in_a_sync ||
        boost::icl::intersects(file_.pages_lost_by(later->second.sync),
                               write.unsaved - file_.pages_lost_by(write.sync)) ||
        !boost::icl::contains(later->second.unsaved, write.unsaved) ||
        !boost::icl::contains(savable(later->second, 0), savable(write, 0))) {
      return;
    }
    later->second.is_awaited |= write.is_awaited;
    file_.abandon_sync(write.sync);
    unwritten_.erase(earlier->first);
    early_writes_.erase(earlier);
  }
}

void OrderedData::note_replacement() {
  if (!never_saved_.empty()) {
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
  gather_zeroed_pages();
  zeroed_.clear();
  gather_direct_writes();
  abandon_if(
      [&](const EarlyWrite& write) { return write.transaction == running() && savable(write, running() - 1).empty(); });
}

void OrderedData::gather_direct_writes() {
  for (const FileRange& bytes : std::exchange(written_directly_, {})) {
    drop_writes_repeated_by(add_early_write(bytes, false));
  }
}

FileRanges OrderedData::savable(const EarlyWrite& write, Transaction commit) const {
  const Journal& journal = file_.drive().journal();
  FileRanges bytes = write.unsaved;
  if (write.transaction <= commit || journal.has_committed(write.transaction)) {
    return bytes;
  }
  bytes -= FileRange(machine::page_ceil(write.size), UINT64_MAX);
  for (const auto& [transaction, placed] : write.placed_in) {
    if (commit < transaction && !journal.has_committed(transaction)) {
      bytes -= placed;
    }
  }
  return bytes;
}

OrderedData::Parts OrderedData::parts_saved_by(Transaction commit, DiskWork& work) {
  gather_zeroed_pages();
  note_what_is_written();
  const FilePages& pages = *file_.pages();
  Parts parts;
  for (auto& [mark, write] : early_writes_) {
    FileRanges bytes = savable(write, commit);
    if (write.is_awaited && write.transaction <= commit) {
      pages.disk().cache.dirty().for_each_in(pages.on_disk(write.sync.pages).within(pages.all()),
                                             [&](Pages run) { work.runs_to_write.push_back(run); });
    } else if (const auto unwritten = unwritten_.find(mark); unwritten != unwritten_.end()) {
      bytes -= unwritten->second;
    }
    if (!bytes.empty()) {
      write.is_in_a_sync = true;
      parts.emplace_back(mark, std::move(bytes));
    }
  }
  return parts;
}

void OrderedData::save(const Parts& parts) {
  for (const auto& [mark, bytes] : parts) {
    const auto found = early_writes_.find(mark);
    if (found == early_writes_.end()) {
      continue;
    }
    if (EarlyWrite& write = found->second; (write.unsaved -= bytes).empty()) {
      file_.finish_sync(write.sync);
      unwritten_.erase(mark);
      early_writes_.erase(found);
    } else {
      for (const FileRange& part : bytes) {
        file_.finish_part(write.sync, part, file_.drive().journal().has_committed(write.transaction));
      }
    }
  }
  if (early_writes_.empty() && written_directly_.empty() && zeroed_.empty()) {
    unlink();
  }
}

void OrderedData::lose_power() {
  unlink();
  abandon_if([](const EarlyWrite&) { return true; });
  written_directly_.clear();
  zeroed_.clear();
  size_in_journal_ = file_.size();
  new_.clear();
  never_saved_.clear();
  is_being_rewritten_ = false;
  placed_end_ = end_of_last_page();
}

}  // namespace simclock::kernel
