#include "cluster/coordinator/balancer.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <set>
#include <utility>

#include "engine/plan/cost_model.h"

namespace simclock::cluster {
namespace {

constexpr Duration kReviewEvery = 1s;
// A wide start may be a mistake, and the runs for which it is are mostly short.
constexpr Duration kReviewAtFirstEvery = 250ms;
constexpr uint32_t kEarlyReviews = 8;
// Of the slowdown. What fewer cores seem to gain counts only beyond this.
constexpr double kDoubt = 0.05;
// Of a reading, which otherwise says little about the plan. Cheap checkpoints come too often to read between them.
constexpr double kMostCheckpointing = 0.25;
// A smaller gain is within what the measurements can be wrong by.
constexpr double kLeastGain = 0.25;
// But a host that has slowed down or recovered is no error of measurement.
constexpr double kLeastGainFromNewSpeeds = 0.08;
constexpr double kKeptAfterACalmReading = 0.75;
constexpr double kKeptOfOlderLoads = 0.75;
constexpr uint32_t kReadingsToKeepAPromise = 3;
constexpr double kClearlySlow = 0.7;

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

size_t count_hosts(const std::vector<engine::WorkerSummary>& workers) {
  std::set<HostId> hosts;
  std::ranges::transform(workers, std::inserter(hosts, hosts.end()), &engine::WorkerSummary::host);
  return hosts.size();
}

// Whether a sound host has become slow, or a slow one sound.
bool have_speeds_changed(const Measurements& before, const Measurements& now) {
  return std::ranges::any_of(now.speed, [&](const auto& speed) {
    const double was = before.speed.contains(speed.first) ? before.speed.at(speed.first) : 1;
    return std::max(was, speed.second) == 1 && std::min(was, speed.second) < kClearlySlow;
  });
}

}  // namespace

Balancer::Guests Balancer::describe(const scenario::Scenario& scenario, bool hosts_are_local) {
  Guests guests;
  std::map<std::string_view, uint32_t> numbers;
  for (const scenario::Guest& guest : scenario.guests) {
    guests.are_vms.push_back(guest.kind == scenario::GuestKind::kVm);
    if (!hosts_are_local) {
      guests.groups.push_back(
          numbers.try_emplace(guest.group.empty() ? guest.name : guest.group, numbers.size()).first->second);
    }
  }
  return guests;
}

void Balancer::begin_epoch(const engine::Plan& plan, WallTime now) {
  cost_.begin_epoch(now, std::ranges::count(are_vms_, true) > 0);
  meter_.begin_epoch(plan);
  workers_ = plan.workers;
  shares_memory_ = plan.shares_memory;
  is_tight_ = engine::cost::is_tight(plan.lookahead_between_workers);
  seconds_lost_ = seconds_lost_to_width_ = 0;
  has_asked_ = false;
}

// Both must agree: the first leaves out the cost of keeping in step, and the second is only a model of it.
double Balancer::gain_from(const Sketch& sketch, const LoadMeter::Reading& reading) const {
  Measurements expected = expected_after(reading);
  const engine::Plan plan = sketch(expected);
  if (plan.fill > engine::kFullHost) {
    return 0;
  }
  const double bottleneck = bottleneck_of(workers_, reading);
  const double relief = bottleneck - bottleneck_of(plan.workers, reading);
  // Gathering guests seldom relieves a worker, but ends the waits for other hosts' messages.
  if (!shares_memory_ && 2 * count_hosts(plan.workers) <= count_hosts(workers_)) {
    return std::min(relief + reading.between_hosts * reading.slowdown, reading.slowdown - plan.predicted_slowdown);
  }
  // Where the bottleneck is most of the slowdown, the waits that it causes go with it.
  const double waits_too = bottleneck > reading.slowdown / 2 ? std::max(reading.slowdown / bottleneck, 1.0) : 1;
  double present = reading.slowdown;
  // What one more host gains is less than the model's own error, which a comparison within the model leaves out.
  if (relief > 0 && have_speeds_changed(in_force_, expected)) {
    expected.speed = in_force_.speed;
    present = std::max(present, sketch(expected).predicted_slowdown);
  }
  return std::min(relief * waits_too, present - plan.predicted_slowdown);
}

// The load is as large as it is now, and divides among the guests as it usually does.
Measurements Balancer::expected_after(const LoadMeter::Reading& reading) const {
  Measurements expected = reading.measured;
  if (const double usual = std::reduce(usual_load_.begin(), usual_load_.end()); usual > 0) {
    const double scale = std::reduce(expected.guest_load.begin(), expected.guest_load.end()) / usual;
    std::ranges::transform(usual_load_, expected.guest_load.begin(), [&](double load) { return load * scale; });
  }
  return expected;
}

// A reading counts by its virtual time. One of a slow start has loads a hundred times the usual, for next to no time.
void Balancer::learn_loads(const LoadMeter::Reading& reading) {
  ++readings_;
  simulated_of_late_ = simulated_of_late_ * kKeptOfOlderLoads + reading.simulated;
  const double weight = reading.simulated / simulated_of_late_;
  usual_load_.resize(reading.measured.guest_load.size());
  std::ranges::transform(usual_load_, reading.measured.guest_load, usual_load_.begin(),
                         [&](double usual, double latest) { return std::lerp(usual, latest, weight); });
}

void Balancer::learn_cost(const LoadMeter::Reading& reading) {
  double most_of_vms = 0;
  for (const engine::WorkerSummary& worker : workers_) {
    double of_vms = 0;
    for (const GuestId guest : worker.guests) {
      of_vms += !are_vms_.empty() && are_vms_[guest] ? reading.measured.guest_load[guest] : 0;
    }
    most_of_vms = std::max(most_of_vms, of_vms);
  }
  cost_.add_repeated_work((reading.translating * reading.slowdown + most_of_vms) * reading.simulated);
}

void Balancer::judge_last_move(const LoadMeter::Reading& reading) {
  if (promise_.readings_left > 0 && reading.slowdown <= promise_.slowdown) {
    cost_.note_success();
    promise_ = {};
  } else if (promise_.readings_left > 0) {
    --promise_.readings_left;
  }
}

// Spells in which the workers do share the work count against those in which they do not.
std::optional<Measurements> Balancer::weigh_fewer_cores(WallTime now, const LoadMeter::Reading& reading,
                                                        const Sketch& sketch) {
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
  seconds_lost_to_width_ = std::max(seconds_lost_to_width_ + gain * reading.simulated, 0.0);
  return seconds_lost_to_width_ < cost_.within_a_host(now) ? std::nullopt : std::optional(std::move(fewer));
}

std::optional<Measurements> Balancer::review(WallTime now, const Sketch& sketch, Duration left) {
  if (has_asked_ || !meter_.is_under_way()) {
    return std::nullopt;
  }
  cost_.note_under_way(now, meter_.most_bytes());
  if (now < reviewed_at_ +
                (meter_.is_split_on_one_host() && readings_ < kEarlyReviews ? kReviewAtFirstEvery : kReviewEvery)) {
    return std::nullopt;
  }
  reviewed_at_ = now;
  const std::optional<LoadMeter::Reading> reading = meter_.take_reading();
  if (!reading) {
    return std::nullopt;
  }
  learn_cost(*reading);
  if (reading->checkpointing > kMostCheckpointing) {
    return std::nullopt;
  }
  judge_last_move(*reading);
  const bool has_new_speeds = have_speeds_changed(in_force_, reading->measured);
  // The model may have been wrong about the last move, and then the way back is known to be better.
  const double regret = before_move_ && !has_new_speeds ? reading->slowdown - before_move_->slowdown : 0;
  const bool going_back = regret > kLeastGain * reading->slowdown;
  // A plan is judged by a reading that it was not made from. A slow run's reading covers so little virtual time that
  // a few guests have all of its work, and hindsight would always find a better plan.
  const double gain = going_back ? regret : gain_from(sketch, *reading);
  learn_loads(*reading);
  if (!going_back) {
    before_move_.reset();
  }
  // One disturbed reading must not wipe out what the others have shown.
  seconds_lost_ = gain > (has_new_speeds ? kLeastGainFromNewSpeeds : kLeastGain) * reading->slowdown
                      ? seconds_lost_ + gain * reading->simulated
                      : seconds_lost_ * kKeptAfterACalmReading;
  const std::optional<Measurements> fewer =
      !going_back && meter_.is_split_on_one_host() ? weigh_fewer_cores(now, *reading, sketch) : std::nullopt;
  // What has been lost is a guess at what will be, but no imbalance outlasts the run.
  if (!fewer && std::min(seconds_lost_, gain * in_seconds(left)) < cost_.between_hosts(now)) {
    return std::nullopt;
  }
  return ask_to_move(now, fewer.value_or(expected_after(*reading)), reading->slowdown, fewer ? 0 : gain);
}

// A move that was made for no reckoned gain, or that takes one back, stays a reason for doubt.
Measurements Balancer::ask_to_move(WallTime now, Measurements expected, double slowdown, double gain) {
  has_asked_ = true;
  cost_.note_asked(now);
  promise_ = gain > 0 && !before_move_ ? Promise{slowdown - gain / 2, kReadingsToKeepAPromise} : Promise{};
  if (before_move_) {
    in_force_ = std::move(before_move_->planned_by);
    before_move_.reset();
  } else {
    before_move_ = {std::exchange(in_force_, std::move(expected)), slowdown};
  }
  return in_force_;
}

}  // namespace simclock::cluster
