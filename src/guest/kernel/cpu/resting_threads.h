#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <vector>

#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

// Threads that rest from a loop that changes nothing. Such a loop would have had whatever time its core was idle, so
// they are charged that. Nobody else wanted it, so the scheduler does not hold it against them.
//
// What each has been charged by an instant does not depend on how often `charge` was called on the way.
class RestingThreads {
 public:
  explicit RestingThreads(Kernel& kernel) : kernel_(kernel) {}

  // Until its `spin` is unlinked.
  void add(Thread& thread);
  [[nodiscard]] size_t count() const { return resting_.size(); }
  [[nodiscard]] std::vector<Thread*> on(size_t core) const;
  void charge() {
    if (!resting_.empty() && !is_held()) [[unlikely]] {
      charge_all();
    }
  }
  // What `charge` would give to those on this core, if it had been idle for so long in all.
  [[nodiscard]] Duration share_of(size_t core, Duration idle) const;
  // They get none of the idle time of a pause, or of a quota that is used up.
  void set_paused(bool paused) { set_hold(is_paused_, paused); }
  void set_throttled(bool throttled) { set_hold(is_throttled_, throttled); }

 private:
  using Counts = std::array<int64_t, scenario::Cpu::kMaxCores>;

  [[nodiscard]] bool is_held() const { return is_paused_ || is_throttled_; }
  void set_hold(bool& hold, bool holds);
  [[nodiscard]] Counts count_by_core() const;
  // Whether each may use all the cores that any of them is on.
  [[nodiscard]] bool may_change_places() const;
  void charge_all();

  Kernel& kernel_;
  boost::intrusive::list<SpinRecord, boost::intrusive::constant_time_size<false>> resting_;
  bool is_paused_ = false;
  bool is_throttled_ = false;
  // For each core: its idle time that has been looked at and left idle.
  std::array<Duration, scenario::Cpu::kMaxCores> left_idle_{};
  Counts given_ns_{};  // For each pool: all that it has given to such loops.
};

}  // namespace simclock::kernel
