#pragma once

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "base/footprint.h"
#include "base/time.h"

namespace simclock::kernel {

class TimerQueue;

// Fires at its own instant of true virtual time. Timers due together fire in the order in which they were set.
// Destroying one cancels it.
class Timer {
 public:
  explicit Timer(TimerQueue& queue) : queue_(queue) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  virtual ~Timer() { cancel(); }

  // Replaces any earlier setting. kNever cancels, and a past instant means now.
  void set(Instant deadline);
  // As set, for a timer that is seldom left to stand for long, such as the end of a wait.
  void set_briefly(Instant deadline);
  void cancel() {
    if (deadline_ != kNever) {
      remove();
    }
  }
  [[nodiscard]] Instant deadline() const { return deadline_; }

  // A hint: the object, around the timer, that its expiry will touch.
  template <class T>
  void set_owner(const T& owner) {
    extent_ = {static_cast<uint16_t>(reinterpret_cast<const char*>(this) - reinterpret_cast<const char*>(&owner)),
               sizeof owner};
  }

 private:
  friend class TimerQueue;
  virtual void on_expiry() = 0;
  void remove();

  struct Extent {
    uint16_t before = 0;
    uint16_t size = 0;
  };

  TimerQueue& queue_;
  Instant deadline_ = kNever;
  uint32_t handle_ = 0;  // While it is set.
  Extent extent_;
};

class TimerQueue {
 public:
  [[nodiscard]] Instant next_deadline() const { return next_deadline_; }
  void fire_next();
  void trace_footprint(Footprint& footprint) const;
  // Empty unless that timer was given one.
  [[nodiscard]] ByteView owner_of_first() const;

 private:
  friend class Timer;
  struct Entry {
    Instant deadline;
    uint64_t order;
    Timer* timer;
    uint32_t handle;
    Timer::Extent extent;

    bool operator<(const Entry& other) const {
      return deadline != other.deadline ? deadline < other.deadline : order < other.order;
    }
  };

  static constexpr uint32_t kNoHandle = ~uint32_t{0};

  void update_next_deadline();
  [[nodiscard]] const Entry& first() const { return heap_.empty() || brief_ < heap_.front() ? brief_ : heap_.front(); }
  // Makes a hole at the end of the heap, and gives a handle for it.
  uint32_t add();
  void remove(uint32_t handle);
  // Puts the entry in the hole at `position`, or wherever above or below it the heap's order needs.
  void settle(size_t position, const Entry& entry);
  void place(size_t position, const Entry& entry);

  Instant next_deadline_ = kNever;
  // One timer can stand beside the heap. At the top it would move a whole path of cold lines as it came and went.
  Entry brief_{kNever};
  std::vector<Entry> heap_;
  // Each handle's place in the heap, or the next free handle. Kept in the timers, it would make every entry that moves
  // write to a cold page.
  std::vector<uint32_t> positions_;
  uint32_t free_handle_ = kNoHandle;
  uint64_t next_order_ = 0;
};

}  // namespace simclock::kernel
