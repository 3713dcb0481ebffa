#pragma once

#include <cstdint>

#include "guest/kernel/files/disk/page_set.h"

namespace simclock::kernel {

// The pages of a file system in memory, such as /dev/shm.
struct MemoryRoom {
  uint64_t size = 0;
  uint64_t used = 0;

  [[nodiscard]] uint64_t free() const { return size - std::min(size, used); }
};

// One file's share of them.
class MemoryPages {
 public:
  explicit MemoryPages(MemoryRoom& room) : room_(room) {}
  MemoryPages(const MemoryPages&) = delete;
  ~MemoryPages() { room_.used -= held_.count(); }

  [[nodiscard]] uint64_t count() const { return held_.count(); }
  [[nodiscard]] const PageSet& all() const { return held_; }
  [[nodiscard]] bool holds(uint64_t offset, uint64_t length) const {
    return held_.contains(Pages::touched_by(offset, length));
  }
  // The first run of them from that offset on. Empty, and at `end`, if there is none before.
  [[nodiscard]] Pages first_run(uint64_t offset, uint64_t end) const {
    return held_.first_in(Pages::touched_by(offset, end - offset));
  }
  // How many of these bytes there is room for.
  [[nodiscard]] uint64_t room_for(uint64_t offset, uint64_t length) const {
    const uint64_t end = held_.reach(Pages::touched_by(offset, length), room_.free()) * Pages::kBytesEach;
    return std::min(length, std::max(end, offset) - offset);
  }
  void allocate(uint64_t offset, uint64_t length) { room_.used += held_.add(Pages::touched_by(offset, length)); }
  void discard(uint64_t offset, uint64_t length) {
    const Pages pages = Pages::covered_by(offset, length);
    room_.used -= held_.count_in(pages);
    held_.remove(pages);
  }

 private:
  MemoryRoom& room_;
  PageSet held_;
};

}  // namespace simclock::kernel
