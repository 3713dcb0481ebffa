#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "base/footprint.h"
#include "base/time.h"

namespace simclock::kernel {

class TimerQueue;

// What a deadline stands for. A change of drift moves those that are readings of the guest's clocks, and a step of
// CLOCK_REALTIME brings that clock's nearer. The links keep true time. So does the disk, but a change of its speed
// moves its answers. Each further disk has a base of its own, after kDisk.
enum class TimeBase : uint8_t { kMonotonic, kRealtime, kTrue, kDisk };
constexpr TimeBase time_of_disk(size_t number) {
  return static_cast<TimeBase>(static_cast<size_t>(TimeBase::kDisk) + number);
}
using DeadlineMover = std::function<Instant(Instant deadline, TimeBase base)>;

// Fires at its own instant of true virtual time. Timers due together fire in the order in which they were set.
// Destroying one cancels it.
class Timer {
 public:
  explicit Timer(TimerQueue& queue, TimeBase base = TimeBase::kMonotonic) : queue_(queue), base_(base) {}
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;
  virtual ~Timer() { cancel(); }

  // Replaces any earlier setting. kNever cancels, and a past instant means now.
  void set(Instant deadline);
  void cancel() {
    if (deadline_ != kNever) {
      remove();
    }
  }
  [[nodiscard]] Instant deadline() const { return deadline_; }
  void follow(TimeBase base) { base_ = base; }

 private:
  friend class TimerQueue;
  virtual void on_expiry() = 0;
  // For one that keeps a copy of its deadline.
  virtual void on_retime(const DeadlineMover& /*moved*/) {}
  void remove();

  TimerQueue& queue_;
  Instant deadline_ = kNever;
  uint32_t handle_ = 0;  // While it is set.
  TimeBase base_;
};

class TimerQueue {
 public:
  [[nodiscard]] Instant next_deadline() const { return next_deadline_; }
  void fire_next();
  // Gives each timer a new deadline.
  void retime(const DeadlineMover& moved);
  void trace_footprint(Footprint& footprint) const;

 private:
  friend class Timer;
  struct Entry {
    Instant deadline;
    uint64_t order;
    Timer* timer;
    uint32_t handle;

    bool operator<(const Entry& other) const {
      return deadline != other.deadline ? deadline < other.deadline : order < other.order;
    }
  };

  static constexpr uint32_t kNoHandle = ~uint32_t{0};

  // Makes a hole at the end of the heap, and gives a handle for it.
  uint32_t add();
  void remove(uint32_t handle);
  // Puts the entry in the hole at `position`, or wherever above or below it the heap's order needs.
  void settle(size_t position, const Entry& entry);
  void place(size_t position, const Entry& entry);

  Instant next_deadline_ = kNever;
  std::vector<Entry> heap_;
  // Each handle's place in the heap, or the next free handle. Kept in the timers, it would make every entry that moves
  // write to a cold page.
  std::vector<uint32_t> positions_;
  uint32_t free_handle_ = kNoHandle;
  uint64_t next_order_ = 0;
};

}  // namespace simclock::kernel
