#pragma once

#include <cstdint>
#include <deque>

#include "base/time.h"

namespace simclock {

// The packets that wait for a link: when each starts to be sent, and its size. Equal ones at equal distances are kept
// as one train, so a queue of bulk traffic stays in the cache however long it is.
class Backlog {
 public:
  [[nodiscard]] uint64_t packets() const { return packets_; }
  [[nodiscard]] uint64_t bytes() const { return bytes_; }

  void add(Instant starts, uint32_t size) {
    bytes_ += size;
    if (packets_++ == 0) {
      first_ = {.starts = starts, .size = size};
      return;
    }
    Train& last = later_.empty() ? first_ : later_.back();
    if (last.count == 1) {
      last.spacing = starts - last.starts;
    }
    if (last.size == size && last.starts + last.count * last.spacing == starts) {
      ++last.count;
    } else {
      later_.push_back({.starts = starts, .size = size});
    }
  }

  void forget_started(Instant now) {
    while (packets_ > 0 && first_.starts <= now) {
      --packets_;
      bytes_ -= first_.size;
      first_.starts += first_.spacing;
      if (--first_.count == 0 && packets_ > 0) {
        first_ = later_.front();
        later_.pop_front();
      }
    }
  }

  // Calls goes_on(starts, size) for each in turn, until that is false.
  template <class Visit>
  void visit(Visit goes_on) const {
    for (size_t place = 0; packets_ > 0 && place <= later_.size(); ++place) {
      const Train& train = place == 0 ? first_ : later_[place - 1];
      for (uint32_t packet = 0; packet < train.count; ++packet) {
        if (!goes_on(train.starts + packet * train.spacing, train.size)) {
          return;
        }
      }
    }
  }

 private:
  struct Train {
    Instant starts;
    Duration spacing{};
    uint32_t size = 0;
    uint32_t count = 1;
  };

  uint64_t packets_ = 0;
  uint64_t bytes_ = 0;
  Train first_;
  std::deque<Train> later_;
};

}  // namespace simclock
