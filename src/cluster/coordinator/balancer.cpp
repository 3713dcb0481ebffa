#include "cluster/coordinator/balancer.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace simclock::cluster {
namespace {

constexpr Duration kReviewEvery = 1s;
// A smaller gain is within what the measurements can be wrong by.
constexpr double kLeastGain = 0.25;
// Guests that are loading their data will soon be doing something else.
constexpr double kLeastGainWhileGuestsGrow = 0.6;
constexpr double kLeastSecondsToMove = 3;
// Of guests' memory, for the checkpoint that a move begins with.
constexpr double kSavedBytesPerSecond = 5e8;
// That checkpoint must still fit.
constexpr double kFillToMoveAt = 0.7;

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
  fullest_ = 0;
  expected_restore_ = plan.seconds_to_restore;
  restore_began_.reset();
  seconds_lost_ = 0;
  has_asked_ = false;
}

void Balancer::look_away(WallTime now) {
  away_since_ = away_since_.value_or(now);
  last_time_away_ = now - *away_since_;
  meter_.leave_out_now();
}

// Both must agree: the first leaves out the cost of keeping in step, and the second is only a model of it.
double Balancer::gain_from(const engine::Plan& plan, const LoadMeter::Reading& reading) const {
  const double bottleneck = bottleneck_of(workers_, reading);
  const double relief = bottleneck - bottleneck_of(plan.workers, reading);
  // Where the bottleneck is most of the slowdown, the waits that it causes go with it.
  const double waits_too = bottleneck > reading.slowdown / 2 ? std::max(reading.slowdown / bottleneck, 1.0) : 1;
  return std::min(relief * waits_too, reading.slowdown - plan.predicted_slowdown);
}

double Balancer::seconds_to_move(const engine::Plan& plan) const {
  const double saving = std::max(meter_.most_bytes() / kSavedBytesPerSecond, in_seconds(last_time_away_));
  // Each move makes the next harder to justify, in case the measurements mislead.
  return (kLeastSecondsToMove + saving + plan.seconds_to_restore * restore_factor_) * (1 + moves_);
}

bool Balancer::are_guests_growing() const {
  constexpr uint64_t kLeastGrowthBytes = 100'000'000;
  return meter_.most_bytes() > bytes_at_first_ + std::max(bytes_at_first_ / 10, kLeastGrowthBytes);
}

// The first reading comes about two reviews after the clocks have begun to move.
void Balancer::time_restore(WallTime now, bool has_ended) {
  restore_began_ = restore_began_.value_or(now);
  if (has_ended && expected_restore_ > in_seconds(kReviewEvery)) {
    const double taken = in_seconds(now - *restore_began_ - 2 * kReviewEvery);
    restore_factor_ = std::max(taken / std::exchange(expected_restore_, 0), 1.0);
  }
}

// In a slow run a reading covers a few milliseconds, and a plan that is made for it alone always seems to gain on it.
Measurements Balancer::over_the_spell(const LoadMeter::Reading& reading) {
  if (seconds_lost_ == 0) {
    seconds_simulated_ = 0;
    bytes_at_first_ = meter_.most_bytes();
  }
  seconds_simulated_ += reading.simulated;
  const std::vector<double>& loads = reading.measured.guest_load;
  mean_loads_.resize(loads.size());
  for (size_t guest = 0; guest < loads.size(); ++guest) {
    mean_loads_[guest] = std::lerp(mean_loads_[guest], loads[guest], reading.simulated / seconds_simulated_);
  }
  return {mean_loads_, reading.measured.speed};
}

std::optional<Measurements> Balancer::review(WallTime now, const Sketch& sketch) {
  away_since_.reset();
  if (has_asked_ || now < reviewed_at_ + kReviewEvery || meter_.has_watched_less_than(kReviewEvery / 2)) {
    return std::nullopt;
  }
  reviewed_at_ = now;
  const std::optional<LoadMeter::Reading> reading = meter_.take_reading();
  time_restore(now, reading.has_value());
  if (!reading) {
    return std::nullopt;
  }
  const Measurements measured = over_the_spell(*reading);
  const engine::Plan plan = sketch(measured);
  if (fullest_ > kFillToMoveAt && plan.fullest < (1 - kLeastGain) * fullest_) {
    has_asked_ = true;
    before_move_.reset();
    return in_force_ = measured;
  }
  // The model may have been wrong about the last move, and then the way back is known to be better.
  const double regret = before_move_ ? reading->slowdown - before_move_->slowdown : 0;
  const bool going_back = regret > kLeastGain * reading->slowdown;
  const double gain = going_back ? regret : gain_from(plan, *reading);
  if (!going_back) {
    before_move_.reset();
  }
  const double least_gain = are_guests_growing() ? kLeastGainWhileGuestsGrow : kLeastGain;
  seconds_lost_ = gain > least_gain * reading->slowdown ? seconds_lost_ + gain * reading->simulated : 0;
  if (seconds_lost_ < seconds_to_move(plan)) {
    return std::nullopt;
  }
  has_asked_ = true;
  ++moves_;
  if (before_move_) {
    in_force_ = std::move(before_move_->planned_by);
    before_move_.reset();
  } else {
    before_move_ = {std::exchange(in_force_, measured), reading->slowdown};
  }
  return in_force_;
}

}  // namespace simclock::cluster
