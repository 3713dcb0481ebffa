#include "guest/kernel/files/disk/file_pages.h"

#include <utility>

#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/storage/contents.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kPage = Pages::kBytesEach;

uint64_t end_of(uint64_t offset, uint64_t length) {
  return std::min(offset + std::min(length, FilePages::kMostBytes), FilePages::kMostBytes);
}

}  // namespace

FilePages::FilePages(Disk& disk, uint64_t given_bytes)
    : disk_(disk),
      first_page_(disk.next_file_number() * (kMostBytes / kPage)),
      power_losses_seen_(disk.power_losses()) {
  const Pages given = touched_by(0, given_bytes);
  disk_.with_data.add(given);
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
  return length == 0 || offset >= kMostBytes
             ? Pages{}
             : Pages{first_page_ + offset / kPage, first_page_ + (end_of(offset, length) + kPage - 1) / kPage};
}

Pages FilePages::covered_by(uint64_t offset, uint64_t length) const {
  return {first_page_ + (offset + kPage - 1) / kPage, first_page_ + end_of(offset, length) / kPage};
}

uint64_t FilePages::room_for(uint64_t offset, uint64_t length) const {
  const Pages wanted = touched_by(offset, length);
  uint64_t end = wanted.first + disk_.free_pages();
  if (end < wanted.end) {
    // Pages that it has already need no room, so each run that is within reach lets it reach further.
    disk_.allocated.for_each_in(wanted, [&](Pages run) { end += run.first <= end ? run.count() : 0; });
  }
  return end >= wanted.end ? length : std::max((end - first_page_) * kPage, offset) - offset;
}

void FilePages::allocate(uint64_t offset, uint64_t length) { disk_.allocated.add(touched_by(offset, length)); }

void FilePages::discard(Pages pages) {
  disk_.cache.drop(pages);
  disk_.with_data.remove(pages);
  disk_.allocated.remove(pages);
}

void FilePages::note_data(Pages pages) {
  disk_.allocated.add(pages);
  disk_.with_data.add(pages);
}

void FilePages::note_write(uint64_t offset, uint64_t length, DiskWork& work) {
  // A page that is written in part has to be read first.
  for (const uint64_t edge : {offset, offset + length}) {
    if (edge % kPage != 0) {
      DiskWork fetch{.to_read = touched_by(edge, 1)};
      work.answered = std::max(work.answered, disk_.advance(fetch));
    }
  }
  note_data(touched_by(offset, length));
  work.backlog_pages += disk_.add_dirty(touched_by(offset, length));
}

void FilePages::note_direct_write(uint64_t offset, uint64_t length, DiskWork& work) {
  note_data(touched_by(offset, length));
  disk_.cache.drop(touched_by(offset, length));
  work.direct_bytes += length;
}

DiskWork FilePages::direct_read(uint64_t offset, uint64_t length) const {
  const Pages pages = touched_by(offset, length);
  return {.to_write = pages, .direct_bytes = std::min(length, disk_.with_data.count_in(pages) * kPage)};
}

void FilePages::release() {
  revive();
  disk_.cache.drop(all());
  released_ = disk_.allocated.count_in(all());
  disk_.released_pages += released_;
}

void FilePages::revive() { disk_.released_pages -= std::exchange(released_, 0); }

bool FilePages::is_first_use_since_power_loss() {
  return std::exchange(power_losses_seen_, disk_.power_losses()) != disk_.power_losses();
}

// It goes by the bytes, since which stretches the host leaves out as holes differs between hosts.
void FilePages::survey(const Contents& contents) {
  contents.for_each_chunk([&](uint64_t offset, ByteView bytes) {
    while (!bytes.empty()) {
      const ByteView part = bytes.first(std::min(bytes.size(), kPage - offset % kPage));
      if (std::ranges::any_of(part, [](uint8_t byte) { return byte != 0; })) {
        note_data(touched_by(offset, part.size()));
      }
      offset += part.size();
      bytes = bytes.subspan(part.size());
    }
  });
}

}  // namespace simclock::kernel
