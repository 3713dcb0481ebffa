#include "guest/kernel/files/storage/stored_pages.h"

#include <algorithm>

namespace simclock::kernel {

FileRange StoredPages::pages_of(uint64_t start, uint64_t end) {
  return start < end ? FileRange(start / kSummedBytes, (end + kSummedBytes - 1) / kSummedBytes) : FileRange();
}

void StoredPages::watch(uint64_t start, uint64_t end) {
  const FileRange pages = pages_of(start, end);
  for (const FileRange& added : gaps_in(watched_, pages)) {
    update_sums(added);
  }
  watched_ += pages;
}

void StoredPages::find_changes(uint64_t start, uint64_t end, const Visitor& visit) {
  for (const FileRange& pages : parts_in(watched_, pages_of(start, end))) {
    for (const FileRange& changed : update_sums(pages)) {
      visit(changed.lower() * kSummedBytes, changed.upper() * kSummedBytes);
    }
  }
}

void StoredPages::forget(uint64_t start, uint64_t end) {
  const FileRange pages = pages_of(start, end);
  watched_ -= pages;
  sums_.clear(pages.lower(), pages.upper());
}

FileRanges StoredPages::update_sums(FileRange pages) {
  FileRanges changed;
  uint64_t next = pages.lower();
  const auto note_sum = [&](uint64_t page, uint64_t sum) {
    if (sums_.at(page) != sum) {
      sums_.set(page, sum);
      changed += FileRange(page, page + 1);
    }
    next = page + 1;
  };
  const auto note_zeros_until = [&](uint64_t end) {
    for (auto page = sums_.next_used(next); page && *page < end; page = sums_.next_used(next)) {
      note_sum(*page, 0);
    }
  };
  const uint64_t end = std::min(pages.upper() * kSummedBytes, file_.size());
  file_.for_each_chunk(pages.lower() * kSummedBytes, end, [&](uint64_t offset, ByteView bytes) {
    note_zeros_until(offset / kSummedBytes);
    for (size_t at = 0; at < bytes.size(); at += kSummedBytes) {
      SummedBlock block{};
      copy_bytes(bytes.subspan(at, std::min(kSummedBytes, bytes.size() - at)), block.data());
      note_sum((offset + at) / kSummedBytes, block_sum(block));
    }
  });
  note_zeros_until(pages.upper());
  return changed;
}

}  // namespace simclock::kernel
