#pragma once

#include <cstdint>

#include "base/random.h"
#include "base/time.h"
#include "guest/machine/pricing/work.h"
#include "scenario/scenario.h"

namespace simclock::kernel {

// `cpu.stalls`: decides where a thread is stopped, and for how long.
//
// When one is due, the guest's threads together do a drawn amount of work, and then a drawn number of single steps.
// Whichever takes the last is held. Counting work, and not time, finds the few instructions of a server that mostly
// waits.
class ThreadStalls {
 public:
  explicit ThreadStalls(Random random) : random_(random) {}

  void follow(const scenario::ThreadStalls& settings, Instant now);
  void stir(uint64_t salt) { random_.stir(salt); }

  // Whether a burst that begins now counts towards a stall.
  bool is_near(Instant now) {
    if (now >= look_at_) [[unlikely]] {
      draw_place(now);
    }
    return is_near_;
  }
  // Such bursts count these off.
  machine::Work work_left = 0;
  uint32_t steps_left = 0;
  // Then it goes on for up to so many, until it is about to store to shared memory. Most races end in such a store.
  uint32_t steps_to_a_store = 0;
  // Gives its length, and draws the next.
  Duration take(Instant now);

 private:
  Duration draw(Duration least, Duration most);
  void draw_next(Instant now);
  void draw_place(Instant now);

  Instant look_at_ = kNever;
  bool is_near_ = false;
  scenario::ThreadStalls settings_;
  Random random_;
};

}  // namespace simclock::kernel
