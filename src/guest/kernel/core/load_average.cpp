#include "guest/kernel/core/load_average.h"

namespace simclock::kernel {
namespace {

constexpr uint64_t kOne = 1 << LoadAverage::kFractionBits;
// What is left of each average after one period.
constexpr LoadAverage::Loads kDecays{1884, 2014, 2037};

// It rounds towards the count, so that it reaches it.
uint64_t after_sample(uint64_t load, uint64_t decay, uint64_t count) {
  return (load * decay + count * (kOne - decay) + (count >= load ? kOne - 1 : 0)) / kOne;
}

}  // namespace

void LoadAverage::take_samples(Instant now, uint32_t active) {
  const int64_t samples = (now - next_sample_) / kPeriod + 1;
  next_sample_ += samples * kPeriod;
  const uint64_t count = active * kOne;
  for (size_t index = 0; index < loads_.size(); ++index) {
    for (int64_t left = samples; left > 0 && loads_[index] != count; --left) {
      loads_[index] = after_sample(loads_[index], kDecays[index], count);
    }
  }
}

}  // namespace simclock::kernel
