#include "horizons/fibers.h"

#include <sys/mman.h>

#include <utility>

namespace simclock::horizons {

Fibers* fibers = nullptr;

// A thread that spins would otherwise keep the one that it waits for from running.
constexpr uint64_t kLongestStarving = 20'000;

Fibers::Fibers(Random random, uint64_t mean_turn, Duration step)
    : random_(random),
      mean_turn_(mean_turn),
      step_(step),
      longest_delay_(4 + random_.below(13)),
      starves_(random_.chance(0.6)) {
  fibers = this;
}

void Fibers::start(const Machine* machine, std::function<void()> work) {
  constexpr size_t kStackBytes = 1 << 20;
  ucontext_t& context = fibers_.emplace_back(Fiber{machine, std::move(work)}).context;
  getcontext(&context);
  context.uc_stack = {mmap(nullptr, kStackBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 0,
                      kStackBytes};
  makecontext(&context, &Fibers::enter, 0);
}

void Fibers::enter() {
  try {
    fibers->current_->work();
  } catch (const std::exception& error) {
    fibers->give_up_(error.what());
  }
  fibers->current_->held_until = UINT64_MAX;
  fibers->switch_threads();
}

void Fibers::run(uint64_t most_steps, std::function<void(const std::string&)> give_up) {
  most_steps_ = most_steps;
  give_up_ = std::move(give_up);
  current_ = &choose();
  setcontext(&current_->context);
  std::abort();
}

uint64_t Fibers::draw_arrival() {
  const uint64_t scale = random_.chance(0.9) ? 3 : 1 + random_.below(longest_delay_);
  const uint64_t arrival = steps_ + random_.below(uint64_t{1} << scale);
  arrivals_.push(arrival);
  return arrival;
}

void Fibers::step(const void* place) {
  if (current_ == nullptr || current_->machine == nullptr || is_choosing_) {
    return;
  }
  ++steps_taken_;
  // Places are drawn in the order in which they are met, so a seed outlasts a change that only moves the code.
  const auto [snag, is_new] = snags_.try_emplace(place);
  if (is_new) {
    snag.value() = random_.below(16) == 0;
  }
  if (snag->second && random_.chance(0.25)) {
    ++steps_;
    starves_ ? let_others_take(kLongestStarving) : wait_for_steps(random_.below(uint64_t{1} << longest_delay_));
  } else if (++steps_ >= turn_ends_) {
    current_->held_until = draw_arrival();
    switch_threads();
  }
}

void Fibers::wait_until(const std::function<bool()>& condition) {
  current_->condition = &condition;
  switch_threads();
  current_->condition = nullptr;
}

void Fibers::wait_for_steps(uint64_t steps) {
  arrivals_.push(current_->held_until = steps_ + steps);
  switch_threads();
}

void Fibers::let_others_take(uint64_t steps) {
  wait_until([this, until = steps_taken_ + steps] { return steps_taken_ >= until || has_stalled_; });
}

bool Fibers::may_run(const Fiber& fiber) const {
  return fiber.held_until <= steps_ &&
         (fiber.machine == nullptr || (fiber.machine->is_alive && !fiber.machine->is_stopped)) &&
         (fiber.condition == nullptr || (*fiber.condition)());
}

Fibers::Fiber& Fibers::choose() {
  is_choosing_ = true;
  if (++steps_taken_ > most_steps_) {
    give_up_("the run crawls");
  }
  while (true) {
    while (!arrivals_.empty() && arrivals_.top() <= steps_) {
      arrivals_.pop();
    }
    Fiber* chosen = nullptr;
    for (uint64_t ready = 0; Fiber & fiber : fibers_) {
      chosen = may_run(fiber) && random_.below(++ready) == 0 ? &fiber : chosen;
    }
    if (chosen != nullptr) {
      turn_ends_ = steps_ + 1 + random_.below(2 * mean_turn_);
      is_choosing_ = has_stalled_ = false;
      return *chosen;
    }
    if (!arrivals_.empty()) {
      steps_ = arrivals_.top();
    } else if (std::exchange(has_stalled_, true)) {
      give_up_("only a timeout could move the run on");
    }
  }
}

void Fibers::switch_threads() {
  Fiber& next = choose();
  if (Fiber* last = std::exchange(current_, &next); last != &next) {
    swapcontext(&last->context, &next.context);
  }
}

}  // namespace simclock::horizons
