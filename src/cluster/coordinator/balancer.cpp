#include "cluster/coordinator/balancer.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <utility>

#include "engine/plan/cost_model.h"

namespace simclock::cluster {
namespace {

constexpr Duration kReviewEvery = 1s;
// A wide start may be a mistake, and the runs for which it is are mostly short.
constexpr Duration kReviewAtFirstEvery = 250ms;
constexpr uint32_t kEarlyReviews = 8;
constexpr double kLeastSecondsToMoveWithinAHost = 0.2;
// Of the slowdown. What fewer cores seem to gain counts only beyond this.
constexpr double kDoubt = 0.05;
// Of a reading, which otherwise says little about the plan. Cheap checkpoints come too often to read between them.
constexpr double kMostCheckpointing = 0.25;
// A smaller gain is within what the measurements can be wrong by.
constexpr double kLeastGain = 0.25;
constexpr double kKeptAfterACalmReading = 0.75;
constexpr uint32_t kReadingsInAMean = 4;
constexpr double kLeastSecondsToMove = 3;
// Guests' memory is written, copied to a second host, and read again.
constexpr double kMovedBytesPerSecond = 5e8;

// The slowdown if keeping step cost nothing: that of the busiest worker, or of the busiest host's cores together.
// And while a host stands still all do, however few guests it has.
double bottleneck_of(const std::vector<engine::WorkerSummary>& workers, const LoadMeter::Reading& reading) {
  const Measurements& measured = reading.measured;
  double worst = 0;
  std::map<HostId, double> load_on_a_core;
  for (const engine::WorkerSummary& worker : workers) {
    double load = 0;
    for (const GuestId guest : worker.guests) {
      load += measured.guest_load[guest];
    }
    const auto speed = measured.speed.find(worker.host);
    load /= speed == measured.speed.end() ? 1 : speed->second;
    worst = std::max({worst, load, load_on_a_core[worker.host] += load / worker.host_cores});
    if (const auto absence = reading.absence.find(worker.host); absence != reading.absence.end()) {
      worst = std::max(worst, absence->second * reading.slowdown);
    }
  }
  return worst;
}

}  // namespace

void Balancer::begin_epoch(const engine::Plan& plan) {
  meter_.begin_epoch(plan);
  workers_ = plan.workers;
  is_tight_ = engine::cost::is_tight(plan.lookahead_between_workers);
  seconds_lost_ = seconds_lost_to_width_ = seconds_translating_ = 0;
  has_asked_ = false;
}

// Both must agree: the first leaves out the cost of keeping in step, and the second is only a model of it.
double Balancer::gain_from(const engine::Plan& plan, const LoadMeter::Reading& reading) const {
  if (plan.fill > engine::kFullHost) {
    return 0;
  }
  const double bottleneck = bottleneck_of(workers_, reading);
  const double relief = bottleneck - bottleneck_of(plan.workers, reading);
  // Where the bottleneck is most of the slowdown, the waits that it causes go with it.
  const double waits_too = bottleneck > reading.slowdown / 2 ? std::max(reading.slowdown / bottleneck, 1.0) : 1;
  return std::min(relief * waits_too, reading.slowdown - plan.predicted_slowdown);
}

Measurements Balancer::expected_after(const LoadMeter::Reading& reading) const {
  Measurements expected = reading.measured;
  if (!usual_load_.empty()) {
    expected.guest_load = usual_load_;
  }
  return expected;
}

void Balancer::learn_loads(const LoadMeter::Reading& reading) {
  const double weight = 1.0 / std::min(++readings_, kReadingsInAMean);
  usual_load_.resize(reading.measured.guest_load.size());
  std::ranges::transform(usual_load_, reading.measured.guest_load, usual_load_.begin(),
                         [&](double usual, double latest) { return std::lerp(usual, latest, weight); });
}

double Balancer::seconds_to_move(double least) const {
  // Each move makes the next harder to justify, in case the measurements mislead.
  return (least + static_cast<double>(meter_.most_bytes()) / kMovedBytesPerSecond) * (1 + moves_);
}

// Spells in which the workers do share the work count against those in which they do not.
std::optional<Measurements> Balancer::weigh_fewer_cores(const LoadMeter::Reading& reading, const Sketch& sketch) {
  const auto cores_of = [](const std::vector<engine::WorkerSummary>& workers) {
    return std::min<size_t>(workers.size(), workers.front().host_cores);
  };
  Measurements fewer = reading.measured;
  const double slowdown = reading.slowdown * (1 - reading.outside_workers) * (1 - kDoubt);
  const double on_one_core = std::reduce(fewer.guest_load.begin(), fewer.guest_load.end());
  const bool is_crowded =
      is_tight_ && !fewer.quiet_cores.empty() && fewer.quiet_cores.begin()->second < cores_of(workers_);
  fewer.wants_one_core = !is_crowded;
  double gain = slowdown - on_one_core;
  if (is_crowded || gain > 0) {
    const engine::Plan plan = sketch(fewer);
    const bool is_narrower = plan.workers.front().host == plan.workers.back().host &&
                             cores_of(plan.workers) < cores_of(workers_) && plan.fill <= engine::kFullHost;
    gain = is_narrower ? slowdown - plan.predicted_slowdown : -slowdown;
  }
  seconds_translating_ += reading.translating * reading.slowdown * reading.simulated;
  seconds_lost_to_width_ = std::max(seconds_lost_to_width_ + gain * reading.simulated, 0.0);
  return seconds_lost_to_width_ < seconds_to_move(kLeastSecondsToMoveWithinAHost + seconds_translating_)
             ? std::nullopt
             : std::optional(std::move(fewer));
}

std::optional<Measurements> Balancer::review(WallTime now, const Sketch& sketch, Duration left) {
  if (has_asked_ ||
      now < reviewed_at_ +
                (meter_.is_split_on_one_host() && readings_ < kEarlyReviews ? kReviewAtFirstEvery : kReviewEvery)) {
    return std::nullopt;
  }
  reviewed_at_ = now;
  const std::optional<LoadMeter::Reading> reading = meter_.take_reading();
  if (!reading || reading->checkpointing > kMostCheckpointing) {
    return std::nullopt;
  }
  // The model may have been wrong about the last move, and then the way back is known to be better.
  const double regret = before_move_ ? reading->slowdown - before_move_->slowdown : 0;
  const bool going_back = regret > kLeastGain * reading->slowdown;
  // A plan is judged by a reading that it was not made from. A slow run's reading covers so little virtual time that
  // a few guests have all of its work, and hindsight would always find a better plan.
  const double gain = going_back ? regret : gain_from(sketch(expected_after(*reading)), *reading);
  learn_loads(*reading);
  if (!going_back) {
    before_move_.reset();
  }
  // One disturbed reading must not wipe out what the others have shown.
  seconds_lost_ = gain > kLeastGain * reading->slowdown ? seconds_lost_ + gain * reading->simulated
                                                        : seconds_lost_ * kKeptAfterACalmReading;
  const std::optional<Measurements> fewer =
      !going_back && meter_.is_split_on_one_host() ? weigh_fewer_cores(*reading, sketch) : std::nullopt;
  // What has been lost is a guess at what will be, but no imbalance outlasts the run.
  if (!fewer && std::min(seconds_lost_, gain * in_seconds(left)) < seconds_to_move(kLeastSecondsToMove)) {
    return std::nullopt;
  }
  has_asked_ = true;
  ++moves_;
  if (before_move_) {
    in_force_ = std::move(before_move_->planned_by);
    before_move_.reset();
  } else {
    before_move_ = {std::exchange(in_force_, fewer.value_or(expected_after(*reading))), reading->slowdown};
  }
  return in_force_;
}

}  // namespace simclock::cluster
