#include "guest/kernel/files/storage/undo_log.h"

#include <boost/range/adaptor/reversed.hpp>
#include <boost/range/iterator_range.hpp>

#include <algorithm>
#include <utility>

#include "base/block_sum.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kPage = kSummedBytes;

FileRange whole_pages_in(const UndoLog::Step& step) {
  return {(step.start + kPage - 1) / kPage * kPage, step.end / kPage * kPage};
}

}  // namespace

void UndoLog::preserve(const Contents& file, uint64_t start, uint64_t end) {
  if (start >= end) {
    return;
  }
  // A second change with no sync begun in between is undone only back to a truncation or a hole, and so to zeros.
  for (const FileRange& range : gaps_in(changed_since_sync_began_, FileRange(start, std::min(end, file.size())))) {
    save(file, range);
  }
  latest_.bytes.insert({FileRange(start, end), kZeros});
  changed_since_sync_began_ += FileRange(start, end);
}

void UndoLog::preserve_room(uint64_t start, uint64_t end, uint8_t room) {
  latest_.room.insert({FileRange(start, end), room});
}

void UndoLog::save(const Contents& file, FileRange range) {
  for (uint64_t at = range.lower(); at < range.upper();) {
    const uint64_t left = range.upper() - at;
    const FileRange place = free_.empty() ? FileRange(saved_size_, saved_size_ + left) : *free_.begin();
    const uint64_t length = std::min(left, place.upper() - place.lower());
    saved_bytes_.copy_from(file, at, place.lower(), length);
    free_ -= FileRange(place.lower(), place.lower() + length);
    saved_size_ = std::max(saved_size_, place.lower() + length);
    latest_.bytes.insert({FileRange(at, at + length), static_cast<Shift>(place.lower() - at)});
    at += length;
  }
}

void UndoLog::free_saved(const Layer& layer, FileRange range) {
  for (const auto& [part, shift] : parts_in(layer.bytes, range)) {
    if (shift != kZeros) {
      free_ += FileRange(part.lower() + shift, part.upper() + shift);
    }
  }
  // A database syncs after every few blocks, so a small log keeps its host file as it is.
  if (saved_size_ > (1 << 20) && boost::icl::contains(free_, FileRange(0, saved_size_))) {
    free_.clear();
    saved_size_ = 0;
    saved_bytes_.resize(0);
  }
}

UndoLog::Mark UndoLog::begin(Step step, const Contents& file) {
  if (step.kind == Kind::kSync) {
    changed_since_sync_began_.clear();
  }
  pending_.emplace(++last_mark_, Pending{step, file.size(), std::exchange(latest_, {})});
  return last_mark_;
}

void UndoLog::apply(const Step& step, Layer& layer) {
  if (step.kind == Kind::kReservation) {
    const FileRange touched(step.start / kPage * kPage, (step.end + kPage - 1) / kPage * kPage);
    for (const auto& [pages, room] : parts_in(layer.room, touched)) {
      layer.room.add({pages, kAllocated});
    }
  } else if (step.start < step.end) {
    free_saved(layer, FileRange(step.start, step.end));
    layer.bytes.erase(FileRange(step.start, step.end));
    layer.room.erase(whole_pages_in(step));
  }
}

void UndoLog::finish(Mark mark, const FileRanges& failed) {
  finish_part(mark, FileRange(0, UINT64_MAX), failed, true);
  abandon(mark);
}

void UndoLog::finish_part(Mark mark, FileRange part, const FileRanges& failed, bool saves_size) {
  const auto found = pending_.find(mark);
  if (found == pending_.end()) {
    return;
  }
  const auto& [whole, size, before] = found->second;
  const Step step{whole.kind, std::max(whole.start, part.lower()), std::min(whole.end, part.upper())};
  for (auto& [earlier, pending] : boost::make_iterator_range(pending_.begin(), std::next(found))) {
    if (failed.empty()) {
      apply(step, pending.before);
      continue;
    }
    for (const FileRange& saved : gaps_in(failed, FileRange(step.start, step.end))) {
      apply({step.kind, saved.lower(), saved.upper()}, pending.before);
    }
  }
  if (step.kind == Kind::kResize) {
    synced_size_ = size;
    last_finished_resize_ = mark;
  } else if (step.kind == Kind::kExtension) {
    synced_size_ = std::max(synced_size_, whole.end);
  } else if (step.kind == Kind::kSync && saves_size && mark > last_finished_resize_ && step.start < size) {
    synced_size_ = std::max(synced_size_, std::min(size, step.end));
  }
}

// Its layer joins the next, and where both have a byte the older one counts.
void UndoLog::abandon(Mark mark) {
  const auto found = pending_.find(mark);
  if (found == pending_.end()) {
    return;
  }
  Layer older = std::move(found->second.before);
  const auto next = pending_.erase(found);
  Layer& newer = next != pending_.end() ? next->second.before : latest_;
  for (const auto& entry : newer.bytes) {
    for (const auto& [held, shift] : parts_in(older.bytes, entry.first)) {
      free_saved(newer, held);
    }
    older.bytes.insert(entry);
  }
  for (const auto& entry : newer.room) {
    older.room.insert(entry);
  }
  newer = std::move(older);
}

std::vector<const UndoLog::Layer*> UndoLog::layers() const {
  std::vector<const Layer*> layers;
  layers.reserve(pending_.size() + 1);
  for (const auto& [mark, pending] : pending_) {
    layers.push_back(&pending.before);
  }
  layers.push_back(&latest_);
  return layers;
}

void UndoLog::put_back(Contents& file, const Layer& layer, FileRange range) const {
  for (const auto& [part, shift] : parts_in(layer.bytes, range)) {
    if (const uint64_t length = part.upper() - part.lower(); shift == kZeros) {
      file.fill_with_zeros(part.lower(), length);
    } else {
      file.copy_from(saved_bytes_, part.lower() + shift, part.lower(), length);
    }
  }
}

void UndoLog::put_back(Contents& file, FileRange range, const std::function<FileRanges(Mark)>& lost_by) const {
  put_back(file, latest_, range);
  FileRanges rest(range);
  for (const auto& [mark, pending] : boost::adaptors::reverse(pending_)) {
    rest -= FileRanges(pending.step.kind != Kind::kReservation ? whole_pages_in(pending.step) : FileRange()) -
            lost_by(mark);
    for (const FileRange& part : rest) {
      put_back(file, pending.before, part);
    }
  }
}

void UndoLog::flip(uint64_t offset, uint8_t bits) {
  for (const Layer* layer : layers()) {
    if (const auto saved = layer->bytes.find(offset); saved != layer->bytes.end() && saved->second != kZeros) {
      saved_bytes_.flip(offset + saved->second, bits);
    }
  }
}

FileRanges UndoLog::being_freed() const {
  FileRanges bytes;
  for (const auto& [mark, pending] : pending_) {
    if (const Step& step = pending.step; step.kind == Kind::kResize || step.kind == Kind::kHole) {
      bytes += whole_pages_in(step);
    }
  }
  return bytes;
}

void UndoLog::roll_back(Contents& file, const RoomVisitor& restore_room) {
  while (!pending_.empty()) {
    abandon(pending_.begin()->first);
  }
  const Layer changes = std::exchange(latest_, {});
  file.resize(synced_size_);
  put_back(file, changes, FileRange(0, synced_size_));
  for (const auto& [range, room] : changes.room) {
    restore_room(range.lower(), range.upper(), room);
  }
  free_saved(changes, FileRange(0, UINT64_MAX));
  changed_since_sync_began_.clear();
}

void UndoLog::drop_unsynced_bytes(Contents& file) const {
  const auto is_sync = [](const auto& entry) { return entry.second.step.kind == Kind::kSync; };
  if (file.size() <= kPage || std::ranges::any_of(pending_, is_sync)) {
    return;
  }
  for (const Layer* layer : layers()) {
    for (const auto& [range, shift] : parts_in(layer->bytes, FileRange(0, file.size()))) {
      file.fill_with_zeros(range.lower(), range.upper() - range.lower());
    }
  }
}

}  // namespace simclock::kernel
