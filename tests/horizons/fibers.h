#pragma once

// Threads that run one at a time, in an order that a seed chooses. Time is a count of their steps, and no wait ever
// times out.

#include <tsl/robin_map.h>
#include <ucontext.h>

#include <deque>
#include <functional>
#include <queue>
#include <string>

#include "base/random.h"
#include "base/time.h"

namespace simclock::horizons {

// Threads that are stopped or killed together.
struct Machine {
  bool is_alive = true;
  bool is_stopped = false;
};

class Fibers {
 public:
  // With `mean_turn` steps between two choices of a thread.
  Fibers(Random random, uint64_t mean_turn, Duration step);

  // One without a machine is the test's own, and runs until it waits.
  void start(const Machine* machine, std::function<void()> work);
  // Calls `give_up`, which must not return, if every thread waits for another, or once there were too many steps.
  [[noreturn]] void run(uint64_t most_steps, std::function<void(const std::string& why)> give_up);

  // Another thread may run first, and this one may be held up for long. At some places in the code, which the seed
  // chooses, that happens often.
  void step(const void* place);
  void wait_until(const std::function<bool()>& condition);
  void wait_for_steps(uint64_t steps);
  // Or as many as they can.
  void let_others_take(uint64_t steps);
  // The step at which something that begins now has arrived. Mostly it is near.
  uint64_t draw_arrival();

  [[nodiscard]] uint64_t steps() const { return steps_; }
  [[nodiscard]] Duration age() const { return step_ * steps_; }
  [[nodiscard]] bool is_running() const { return current_ != nullptr; }

 private:
  struct Fiber {
    const Machine* machine;
    std::function<void()> work;
    ucontext_t context{};
    const std::function<bool()>* condition = nullptr;
    uint64_t held_until = 0;
  };

  static void enter();
  [[nodiscard]] bool may_run(const Fiber& fiber) const;
  Fiber& choose();
  void switch_threads();

  Random random_;
  uint64_t mean_turn_;
  Duration step_;
  uint64_t longest_delay_;  // As a power of two.
  tsl::robin_map<const void*, bool> snags_;
  bool starves_;  // At a snag, a thread then waits until no other can go on.
  uint64_t most_steps_ = 0;
  std::function<void(const std::string&)> give_up_;
  std::deque<Fiber> fibers_;
  Fiber* current_ = nullptr;
  uint64_t steps_ = 0;
  uint64_t steps_taken_ = 0;  // Without those that passed while all waited.
  uint64_t turn_ends_ = 0;
  bool is_choosing_ = false;
  bool has_stalled_ = false;  // No thread could go on.
  std::priority_queue<uint64_t, std::vector<uint64_t>, std::greater<>> arrivals_;
};

// Null until one is made. There is at most one in a process.
extern Fibers* fibers;

}  // namespace simclock::horizons
