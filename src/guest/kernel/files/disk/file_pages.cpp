#include "guest/kernel/files/disk/file_pages.h"

#include <utility>

#include "guest/kernel/files/disk/disk.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kPage = Pages::kBytesEach;

uint64_t cut_to_fit(uint64_t offset, uint64_t length) {
  return std::min(length, FilePages::kMostBytes - std::min(offset, FilePages::kMostBytes));
}

Novelty novelty(bool of_data, bool of_room) {
  return of_room ? Novelty::kDataAndRoom : of_data ? Novelty::kData : Novelty::kNone;
}

}  // namespace

FilePages::FilePages(Disk& disk, uint64_t given_bytes)
    : disk_(disk), first_page_(disk.take_page_numbers(kMostBytes / kPage)) {
  const Pages given = touched_by(0, given_bytes);
  disk_.with_data.add(given);
  filled_.add(given);
  PageCache& cache = disk_.cache;
  if (disk_.power_losses() == 0 && !cache.has_overflowed() && cache.count() + given.count() <= cache.capacity()) {
    cache.add(given);
  }
}

FilePages::~FilePages() {
  revive();
  discard(all());
}

Pages FilePages::touched_by(uint64_t offset, uint64_t length) const {
  return on_disk(Pages::touched_by(offset, cut_to_fit(offset, length)));
}

Pages FilePages::covered_by(uint64_t offset, uint64_t length) const {
  return on_disk(Pages::covered_by(offset, cut_to_fit(offset, length)));
}

uint64_t FilePages::next_data(uint64_t offset) const {
  return std::max(offset, offset_of(filled_.first_in(touched_by(offset, kMostBytes)).first));
}

uint64_t FilePages::next_hole(uint64_t offset) const {
  const Pages rest = touched_by(offset, kMostBytes);
  const Pages run = filled_.first_in(rest);
  return run.first == rest.first ? offset_of(run.end) : offset;
}

uint64_t FilePages::room_for(uint64_t offset, uint64_t length) const {
  const Pages wanted = touched_by(offset, length);
  const uint64_t end = disk_.allocated.reach(wanted, disk_.free_pages());
  if (end == wanted.end) {
    return length;
  }
  disk_.note_want_of_room();
  return std::max(offset_of(end), offset) - offset;
}

void FilePages::allocate(uint64_t offset, uint64_t length) {
  disk_.allocated.add(touched_by(offset, length));
  filled_.add(touched_by(offset, length));
}

void FilePages::discard(Pages pages) {
  disk_.failed.remove(pages);
  disk_.cache.drop(pages);
  disk_.with_data.remove(pages);
  disk_.allocated.remove(pages);
  filled_.remove(pages);
}

Novelty FilePages::novelty_of(uint64_t offset, uint64_t length) const {
  const Pages pages = touched_by(offset, length);
  return novelty(!disk_.with_data.contains(pages), !filled_.contains(pages));
}

void FilePages::note_data(Pages pages) {
  disk_.allocated.add(pages);
  disk_.with_data.add(pages);
  filled_.add(pages);
}

uint64_t FilePages::fetch_edges(uint64_t offset, uint64_t length, DiskWork& work) const {
  for (const uint64_t edge : {offset, offset + length}) {
    if (edge % kPage != 0) {
      DiskWork fetch{.to_read = touched_by(edge, 1), .answered = work.answered, .retimings_seen = work.retimings_seen};
      disk_.advance(fetch);
      work.answered = fetch.answered;
      work.retimings_seen = fetch.retimings_seen;
      if (fetch.failed) {
        return std::max(edge / kPage * kPage, offset) - offset;
      }
    }
  }
  return length;
}

void FilePages::drop_failed(uint64_t offset, uint64_t length) const {
  for (Pages rest = touched_by(offset, length); !rest.empty();) {
    const Pages run = disk_.failed.first_in(rest);
    rest.first = run.end;
    if (!run.empty()) {
      disk_.cache.drop(run);
    }
  }
}

void FilePages::note_write(uint64_t offset, uint64_t length, DiskWork& work) {
  note_data(touched_by(offset, length));
  work.backlog_pages += disk_.add_dirty(touched_by(offset, length));
}

void FilePages::note_direct_write(uint64_t offset, uint64_t length, DiskWork& work) {
  disk_.cache.drop(touched_by(offset, length));
  work.direct_sector = work.direct_bytes == 0 ? sector_at(offset) : work.direct_sector;
  work.direct_bytes += length;
  note_data(touched_by(offset, length));
}

DiskWork FilePages::direct_read(uint64_t offset, uint64_t length) const {
  const Pages pages = touched_by(offset, length);
  return {.to_write = pages,
          .direct_bytes = std::min(length, disk_.with_data.count_in(pages) * kPage),
          .direct_sector = sector_at(offset),
          .direct_bytes_are_read = true,
          .disk = disk_.number()};
}

uint64_t FilePages::sector_at(uint64_t offset) const {
  return Disk::sector_of(first_page_) + offset / Disk::kSectorBytes;
}

void FilePages::prefetch(uint64_t offset, uint64_t length) const {
  disk_.start_reading(touched_by(offset, std::min(length, disk_.cache.capacity() * kPage)));
}

void FilePages::release() {
  revive();
  disk_.cache.drop(all());
  released_ = disk_.allocated.count_in(all());
  disk_.released_pages += released_;
}

void FilePages::revive() { disk_.released_pages -= std::exchange(released_, 0); }

Instant FilePages::note_stores(uint64_t offset, uint64_t length) {
  note_data(touched_by(offset, length));
  disk_.open_to_stores.add(touched_by(offset, length));
  const uint64_t excess = disk_.add_dirty(touched_by(offset, length));
  return excess > 0 ? disk_.submit_now({.backlog_pages = excess}) : Instant::min();
}

void FilePages::describe_room(uint64_t offset, uint64_t length, const RoomVisitor& visit) const {
  for (Pages rest = touched_by(offset, length); !rest.empty();) {
    const Pages data = disk_.with_data.first_in(rest);
    const Pages allocated = disk_.allocated.first_in(rest);
    const bool holds_data = data.first == rest.first;
    const bool is_allocated = allocated.first == rest.first;
    const uint64_t end = std::min(holds_data ? data.end : data.first, is_allocated ? allocated.end : allocated.first);
    visit(offset_of(rest.first), offset_of(end), (holds_data ? kHoldsData : 0) | (is_allocated ? kAllocated : 0));
    rest.first = end;
  }
}

void FilePages::restore_room(uint64_t start, uint64_t end, uint8_t room) {
  const Pages pages = touched_by(start, end - start);
  discard(pages);
  disk_.with_data.add((room & kHoldsData) != 0 ? pages : Pages{});
  disk_.allocated.add((room & kAllocated) != 0 ? pages : Pages{});
  filled_.add(room != 0 ? pages : Pages{});
}

}  // namespace simclock::kernel
