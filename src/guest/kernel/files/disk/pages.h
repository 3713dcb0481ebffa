#pragma once

#include <algorithm>
#include <cstdint>

namespace simclock::kernel {

// A run of a disk's pages. Each file has its own stretch of the numbers, so that one table serves all files.
struct Pages {
  static constexpr uint64_t kBytesEach = 4096;
  // The most that one request to the disk carries, and the cache's unit of bookkeeping.
  static constexpr uint64_t kPerGroup = 64;

  // Each disk has a stretch too, so that one cache can serve several. ScratchFile has the numbers past these.
  static constexpr uint64_t kOnFirstDisk = uint64_t{1} << 62;
  static constexpr uint64_t kOnEachOther = uint64_t{1} << 56;

  uint64_t first = 0;
  uint64_t end = 0;

  // Counted from a file's start: the pages that hold any of these bytes, and those that hold nothing else.
  static Pages touched_by(uint64_t offset, uint64_t length) {
    return length == 0 ? Pages{} : Pages{offset / kBytesEach, (offset + length + kBytesEach - 1) / kBytesEach};
  }
  static Pages covered_by(uint64_t offset, uint64_t length) {
    return {(offset + kBytesEach - 1) / kBytesEach, (offset + length) / kBytesEach};
  }

  static Pages of_disk(size_t number) {
    return {number == 0 ? 0 : kOnFirstDisk + (number - 1) * kOnEachOther, kOnFirstDisk + number * kOnEachOther};
  }

  [[nodiscard]] uint8_t disk() const { return first < kOnFirstDisk ? 0 : 1 + (first - kOnFirstDisk) / kOnEachOther; }
  [[nodiscard]] bool empty() const { return first >= end; }
  [[nodiscard]] uint64_t count() const { return empty() ? 0 : end - first; }
  [[nodiscard]] Pages within(Pages other) const { return {std::max(first, other.first), std::min(end, other.end)}; }
  [[nodiscard]] Pages in_first_group() const { return {first, std::min(end, (first / kPerGroup + 1) * kPerGroup)}; }
  bool operator==(const Pages&) const = default;
};

}  // namespace simclock::kernel
