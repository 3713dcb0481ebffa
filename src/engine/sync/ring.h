#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>

#include "base/prefetch.h"
#include "network/transit.h"

namespace simclock::engine {

// Packets from one writer to one reader, in shared memory that starts zeroed. It is small so that it stays in cache;
// a writer that finds it full has the reader empty it.
class Ring {
 public:
  bool try_push(ByteView bytes) {
    const uint64_t tail = tail_.load(std::memory_order_relaxed);
    const uint64_t end = tail + footprint(bytes.size());
    if (end - known_head_ > kCapacity) {
      known_head_ = head_.load(std::memory_order_acquire);
      if (end - known_head_ > kCapacity) {
        return false;
      }
    }
    std::memcpy(&bytes_[tail % kCapacity], bytes.data(), bytes.size());
    tail_.store(end, std::memory_order_release);
    return true;
  }

  void prefetch_state() const {
    prefetch(tail_);
    prefetch(head_);
  }

  // Gives `take` each packet, with its bytes.
  template <class Take>
  void drain(Take take) {
    const uint64_t tail = tail_.load(std::memory_order_acquire);
    uint64_t head = head_.load(std::memory_order_relaxed);
    if (head == tail) {
      return;
    }
    prefetch(&bytes_[head % kCapacity], std::min({tail - head, kCapacity - head % kCapacity, kReadAhead}));
    while (head != tail) {
      const ByteView rest = ByteView(bytes_).subspan(head % kCapacity);
      const size_t size = network::first_transit_size(rest);
      take(rest.first(size));
      head += footprint(size);
    }
    head_.store(head, std::memory_order_release);
  }

 private:
  static constexpr size_t kCapacity = 64 << 10;
  static constexpr uint64_t kReadAhead = 4096;

  // Whole cache lines, so that the writer never takes a line that the reader is using.
  static constexpr size_t footprint(size_t size) { return (size + kCacheLine - 1) / kCacheLine * kCacheLine; }

  alignas(kCacheLine) std::atomic<uint64_t> tail_;
  uint64_t known_head_;
  alignas(kCacheLine) std::atomic<uint64_t> head_;
  // A packet that starts near the end runs on into the spare room instead of wrapping.
  alignas(kCacheLine) std::array<uint8_t, kCapacity + sizeof(network::Transit) + kMtu> bytes_;
};

}  // namespace simclock::engine
