#include "cluster/coordinator/planning/usual_loads.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "engine/plan/cost_model.h"

namespace simclock::cluster {
namespace {

constexpr double kLeastKeptOfOlderLoads = 0.75;

}  // namespace

// A reading counts by its virtual time. One of a slow start has loads a hundred times the usual, for next to no time.
void UsualLoads::learn(const std::vector<double>& guest_load, double simulated) {
  weight_ = weight_ * std::max(kLeastKeptOfOlderLoads, lead_ / (lead_ + simulated)) + simulated;
  by_guest_.resize(guest_load.size());
  std::ranges::transform(by_guest_, guest_load, by_guest_.begin(),
                         [&](double usual, double latest) { return std::lerp(usual, latest, simulated / weight_); });
  totals_.push_back({std::reduce(guest_load.begin(), guest_load.end()), simulated});
  for (covered_ += simulated; totals_.size() > 1 && covered_ - totals_.front().simulated >= lead_;) {
    covered_ -= totals_.front().simulated;
    totals_.pop_front();
  }
}

// Beside a burst's load any waiting looks cheap, so a plan for it would part guests that are microseconds apart. What
// the first plan assumed is the better guess then.
double UsualLoads::lasting_part_of(double total, size_t guests) const {
  if (lead_ == 0) {
    return total;
  }
  const double assumed = guests * engine::cost::kAssumedPacketsOfAGuest * engine::cost::kWakeUpSeconds;
  const double lasting = covered_ < lead_ ? 0 : std::ranges::min(totals_, {}, &Total::load).load;
  return std::min(total, std::max(lasting, assumed));
}

std::vector<double> UsualLoads::expected_after(const std::vector<double>& latest, bool evenly) const {
  const double total = lasting_part_of(std::reduce(latest.begin(), latest.end()), latest.size());
  std::vector<double> expected(latest.size(), total / std::ssize(latest));
  if (const double usual = std::reduce(by_guest_.begin(), by_guest_.end()); usual > 0 && !evenly) {
    std::ranges::transform(by_guest_, expected.begin(), [&](double load) { return load * total / usual; });
  }
  return expected;
}

}  // namespace simclock::cluster
