#include "guest/kernel/core/run_queue.h"

#include <algorithm>
#include <array>

namespace simclock::kernel {
namespace {

// Linux's, from nice -20 up. Each step is worth a tenth of a contended core.
constexpr std::array<int32_t, 40> kWeights{88761, 71755, 56483, 46273, 36291, 29154, 23254, 18705, 14949, 11916,
                                           9548,  7620,  6100,  4904,  3906,  3121,  2501,  1991,  1586,  1277,
                                           1024,  820,   655,   526,   423,   335,   272,   215,   172,   137,
                                           110,   87,    70,    56,    45,    36,    29,    23,    18,    15};
constexpr int kNiceBias = 20;
constexpr int32_t kIdleWeight = 3;

}  // namespace

int32_t weight_of(const SchedulingSettings& settings) {
  if (settings.policy == SCHED_IDLE) {
    return kIdleWeight;
  }
  // Like Linux's throttling, this leaves others a little.
  return settings.priority > 0 ? kWeights.front() : kWeights.at(settings.nice + kNiceBias);
}

SchedulingSettings SchedulingSettings::for_child() const {
  if (!reset_on_fork) {
    return *this;
  }
  return {
      .affinity = affinity, .nice = std::max<int8_t>(nice, 0), .policy = priority > 0 ? uint8_t{SCHED_OTHER} : policy};
}

void RunQueueEntry::set_settings(const SchedulingSettings& settings) {
  settings_ = settings;
  stride_ = kUsualStride * kWeights[kNiceBias] / weight_of(settings);
}

}  // namespace simclock::kernel
