#include "guest/machine/memory/watch_timer.h"

#include <algorithm>
#include <array>
#include <utility>

#include "guest/machine/cpu/switch.h"

namespace simclock::machine {
namespace {

// Like the handling of a real one, it includes a reading of the clock.
Duration time_a_fault(WatchTimer::Clock clock) {
  std::array<Duration, 15> trials{};
  for (Duration& trial : trials) {
    uint8_t byte = 0;
    const Duration began = clock();
    simclock_copy(&byte, nullptr, 1);
    trial = clock() - began;
  }
  std::ranges::sort(trials);
  return trials[trials.size() / 2];
}

}  // namespace

Duration WatchTimer::stop() {
  clock_ = nullptr;
  return std::exchange(spent_, 0ns);
}

void WatchTimer::end_fault(Duration began) {
  if (clock_ != nullptr) {
    static const Duration delivery = time_a_fault(clock_);
    spent_ += clock_() - began + delivery;
  }
}

}  // namespace simclock::machine
