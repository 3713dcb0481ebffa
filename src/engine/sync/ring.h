#pragma once

#include <algorithm>
#include <atomic>
#include <cstring>

#include "base/prefetch.h"
#include "network/transit.h"

namespace simclock::engine {

// Packets from one writer to one reader, in shared memory that starts zeroed. It is large, so that a burst does not
// stop the writer while the reader is busy; but an empty one starts again from the front, so that most are never
// touched beyond a few pages. A writer that finds it full has the reader empty it.
class Ring {
 public:
  static constexpr size_t kCapacity = 1 << 20;
  // A packet that starts near the end runs on into spare room instead of wrapping.
  static constexpr size_t kBytes = kCapacity + (12 << 10);
  static_assert(kCapacity + sizeof(network::Transit) + kLargestMtu <= kBytes);

  // Positions count bytes from the first lap on. They lie apart from the packets, as a reader polls dozens together.
  struct Positions {
    alignas(kCacheLine) std::atomic<uint64_t> tail;
    std::atomic<uint64_t> restart;  // Nothing before this is left to read.
    uint64_t known_head;
    alignas(kCacheLine) std::atomic<uint64_t> head;
  };

  Ring(Positions& positions, uint8_t* bytes) : at_(positions), bytes_(bytes) {}

  bool try_push(ByteView bytes) {
    uint64_t tail = at_.tail.load(std::memory_order_relaxed);
    if (tail % kCapacity >= kUsualLap && at_.head.load(std::memory_order_acquire) == tail) {
      at_.known_head = tail += kCapacity - tail % kCapacity;
      at_.restart.store(tail, std::memory_order_relaxed);
    }
    const uint64_t end = tail + footprint(bytes.size());
    if (end - at_.known_head > kCapacity) {
      at_.known_head = first_unread(std::memory_order_acquire);
      if (end - at_.known_head > kCapacity) {
        return false;
      }
    }
    std::memcpy(&bytes_[tail % kCapacity], bytes.data(), bytes.size());
    at_.tail.store(end, std::memory_order_release);
    // The reader has had these lines, and every later store of ours would wait while each was taken from it.
    for (size_t ahead = 0; ahead < kWrittenAhead; ahead += kCacheLine) {
      claim_line(bytes_[end % kCapacity + ahead]);
    }
    return true;
  }

  void prefetch_state() const { prefetch(at_); }

  // Gives `take` each packet, with its bytes.
  template <class Take>
  void drain(Take take) {
    const uint64_t tail = at_.tail.load(std::memory_order_acquire);
    uint64_t head = first_unread(std::memory_order_relaxed);
    if (head >= tail) {
      return;
    }
    for (uint64_t fetched = head; head != tail;) {
      for (; fetched < std::min(tail, head + kReadAhead); fetched += kCacheLine) {
        __builtin_prefetch(&bytes_[fetched % kCapacity]);
      }
      const ByteView rest = ByteView(bytes_, kBytes).subspan(head % kCapacity);
      const size_t size = network::first_transit_size(rest);
      take(rest.first(size));
      head += footprint(size);
    }
    at_.head.store(head, std::memory_order_release);
  }

 private:
  static constexpr size_t kUsualLap = 16 << 10;
  static constexpr uint64_t kReadAhead = 4096;
  static constexpr size_t kWrittenAhead = 4 * kCacheLine;

  static void claim_line(const uint8_t& byte) { asm volatile("prefetchw %0" : : "m"(byte)); }

  // Whole cache lines, so that the writer never takes a line that the reader is using.
  static constexpr size_t footprint(size_t size) { return (size + kCacheLine - 1) / kCacheLine * kCacheLine; }

  [[nodiscard]] uint64_t first_unread(std::memory_order order) const {
    return std::max(at_.head.load(order), at_.restart.load(std::memory_order_relaxed));
  }

  Positions& at_;
  uint8_t* bytes_;
};

}  // namespace simclock::engine
