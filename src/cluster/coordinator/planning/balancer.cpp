#include "cluster/coordinator/planning/balancer.h"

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
// While a host looks slow or a move is on trial.
constexpr Duration kReviewInDoubtEvery = 500ms;
constexpr size_t kReadingsOfAPace = 4;
// Loads that differ by more from one reading to the next are those of a start or a burst.
constexpr size_t kSteadyReadings = 3;
constexpr double kMostUnsteadiness = 2;
constexpr double kMostTranslating = 0.1;
constexpr double kMostYetToStart = 0.1;
// What a move is taken to cost at least. Loads change by themselves far more often than hosts do.
constexpr Duration kLeastCostForSpeeds = 300ms;
constexpr Duration kLeastCostForLoads = 3s;
constexpr Duration kLeastCostWithinAHost = 200ms;
// A move that promised nothing is taken back if the run is so much slower.
constexpr double kMostHarm = 0.15;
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

// Guests are taken to be equally large.
double most_arriving(const std::vector<engine::WorkerSummary>& present,
                     const std::vector<engine::WorkerSummary>& next) {
  std::map<GuestId, HostId> homes;
  std::map<HostId, double> counts;
  for (const engine::WorkerSummary& worker : present) {
    std::ranges::for_each(worker.guests, [&](GuestId guest) { ++counts[homes[guest] = worker.host]; });
  }
  std::map<HostId, double> arrivals;
  double most = 0;
  for (const engine::WorkerSummary& worker : next) {
    for (const GuestId guest : worker.guests) {
      most = std::max(most, arrivals[worker.host] += homes.at(guest) == worker.host ? 0 : 1);
    }
  }
  return most / std::ranges::max_element(counts, {}, [](const auto& count) { return count.second; })->second;
}

double speed_in(const Measurements& measured, HostId host) {
  return measured.speed.contains(host) ? measured.speed.at(host) : 1;
}

bool has_one_slowed_down(const Measurements& before, const Measurements& now) {
  return std::ranges::any_of(
      now.speed, [&](const auto& speed) { return speed_in(before, speed.first) == 1 && speed.second < kClearlySlow; });
}

// Whether a sound host has become slow, or a slow one sound.
bool have_speeds_changed(const Measurements& before, const Measurements& now) {
  return std::ranges::any_of(now.speed, [&](const auto& speed) {
    const double was = speed_in(before, speed.first);
    return std::max(was, speed.second) == 1 && std::min(was, speed.second) < kClearlySlow;
  });
}

}  // namespace

std::vector<uint32_t> Balancer::groups_of(const scenario::Scenario& scenario, bool hosts_are_local) {
  std::vector<uint32_t> groups;
  std::map<std::string_view, uint32_t> numbers;
  for (const scenario::Guest& guest : scenario.guests) {
    if (!hosts_are_local) {
      groups.push_back(
          numbers.try_emplace(guest.group.empty() ? guest.name : guest.group, numbers.size()).first->second);
    }
  }
  return groups;
}

void Balancer::begin_epoch(const engine::Plan& plan) {
  if (std::exchange(has_asked_, false)) {
    stood_since_ = meter_.moved_at();
  } else {
    trial_.reset();
    stood_since_.reset();
  }
  meter_.begin_epoch(plan);
  workers_ = plan.workers;
  shares_memory_ = plan.shares_memory;
  is_tight_ = engine::cost::is_tight(plan.lookahead_between_workers);
  seconds_lost_ = seconds_lost_to_width_ = 0;
  paces_.clear();
}

Balancer::Pace Balancer::pace_of_late() const {
  Pace sum;
  for (const Pace& pace : paces_) {
    sum = {0, sum.wall + pace.wall, sum.simulated + pace.simulated, sum.work + pace.work};
  }
  return sum;
}

// Guests that wait for others to start look weightless, and those that are starting look a hundred times too heavy.
bool Balancer::are_loads_telling(const LoadMeter::Reading& reading) const {
  if (paces_.size() < kSteadyReadings || reading.translating > kMostTranslating ||
      reading.yet_to_start > kMostYetToStart) {
    return false;
  }
  const auto [least, most] = std::ranges::minmax_element(paces_.end() - kSteadyReadings, paces_.end(), {}, &Pace::load);
  return most->load <= kMostUnsteadiness * least->load + kDoubt * reading.slowdown;
}

// Both must agree: the first leaves out the cost of keeping in step, and the second is only a model of it.
Balancer::Prospect Balancer::weigh(const Sketch& sketch, const LoadMeter::Reading& reading,
                                   Measurements expected) const {
  const engine::Plan plan = sketch(expected);
  Prospect prospect{expected, 0, static_cast<uint64_t>(most_arriving(workers_, plan.workers) * meter_.most_bytes())};
  if (plan.fill > engine::kFullHost) {
    return prospect;
  }
  const double bottleneck = bottleneck_of(workers_, reading);
  const double relief = bottleneck - bottleneck_of(plan.workers, reading);
  // Gathering guests seldom relieves a worker, but ends the waits for other hosts' messages.
  if (!shares_memory_ && 2 * count_hosts(plan.workers) <= count_hosts(workers_) && are_loads_telling(reading)) {
    prospect.gain =
        std::min(relief + reading.between_hosts * reading.slowdown, reading.slowdown - plan.predicted_slowdown);
    return prospect;
  }
  // Where the bottleneck is most of the slowdown, the waits that it causes go with it.
  const double waits_too = bottleneck > reading.slowdown / 2 ? std::max(reading.slowdown / bottleneck, 1.0) : 1;
  double present = reading.slowdown;
  // What one more host gains is less than the model's own error, which a comparison within the model leaves out.
  if (relief > 0 && have_speeds_changed(in_force_, expected)) {
    expected.speed = in_force_.speed;
    present = std::max(present, sketch(expected).predicted_slowdown);
  }
  prospect.gain = std::min(relief * waits_too, present - plan.predicted_slowdown);
  return prospect;
}

// The load is as large as it is now, and divides among the guests as it usually does; or evenly, if that is not known.
Measurements Balancer::expected_after(const LoadMeter::Reading& reading) const {
  Measurements expected = reading.measured;
  expected.speed = meter_.speeds().lasting_speeds();
  for (const auto& [host, speed] : expected.speed) {
    if (const double share = meter_.speeds().share_of(host);
        are_hosts_apart_ && std::max(speed, share) < kClearlySlow) {
      expected.crowded[host] = share;
    }
  }
  const double total = std::reduce(expected.guest_load.begin(), expected.guest_load.end());
  if (const double usual = std::reduce(usual_load_.begin(), usual_load_.end());
      usual > 0 && are_loads_telling(reading)) {
    std::ranges::transform(usual_load_, expected.guest_load.begin(), [&](double load) { return load * total / usual; });
  } else {
    std::ranges::fill(expected.guest_load, total / std::ssize(expected.guest_load));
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

// The run may have come to busier times meanwhile, or to idler ones. So it must be slower by both measures.
bool Balancer::has_trial_failed(const Trial& trial, const LoadMeter::Reading& reading) {
  const bool has_new_straggler = has_one_slowed_down(in_force_, {.speed = meter_.speeds().lasting_speeds()});
  if (!has_new_straggler && (paces_.size() < kReadingsOfAPace || has_one_slowed_down(in_force_, reading.measured))) {
    return false;
  }
  const Pace& before = trial.before;
  const Pace after = pace_of_late();
  const double limit = before.wall * (1 + std::max(kMostHarm - trial.hoped_share / 2, 0.0));
  if (!has_new_straggler && after.wall * before.simulated > limit * after.simulated &&
      after.wall * before.work >= limit * after.work) {
    return true;
  }
  // A move that was made for no reckoned gain stays a reason for doubt.
  trial.hoped_share > 0 ? cost_.note_success() : void();
  trial_.reset();
  return false;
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
  return seconds_lost_to_width_ < cost_.of(meter_.most_bytes(), kLeastCostWithinAHost, now)
             ? std::nullopt
             : std::optional(std::move(fewer));
}

std::optional<Measurements> Balancer::review(WallTime now, const Sketch& sketch, Duration left) {
  if (has_asked_ || !meter_.is_under_way()) {
    return std::nullopt;
  }
  if (const std::optional<WallTime> since = std::exchange(stood_since_, {})) {
    cost_.note_standstill(now - *since);
  }
  if (now < next_review_) {
    return std::nullopt;
  }
  const std::optional<LoadMeter::Reading> reading = meter_.take_reading();
  const bool is_in_doubt = trial_ || has_one_slowed_down(in_force_, {.speed = meter_.speeds().speeds()});
  next_review_ = now + (meter_.is_split_on_one_host() && readings_ < kEarlyReviews ? kReviewAtFirstEvery
                        : is_in_doubt                                              ? kReviewInDoubtEvery
                                                                                   : kReviewEvery);
  if (!reading || reading->checkpointing > kMostCheckpointing) {
    return std::nullopt;
  }
  paces_.push_back({std::reduce(reading->measured.guest_load.begin(), reading->measured.guest_load.end()),
                    reading->slowdown * reading->simulated * (1 - reading->saving), reading->simulated, reading->work});
  paces_.erase(paces_.begin(), paces_.end() - std::min(paces_.size(), kReadingsOfAPace));
  if (trial_ && has_trial_failed(*trial_, *reading)) {
    has_asked_ = true;
    cost_.note_failure(now);
    Measurements way_back = std::move(std::exchange(trial_, std::nullopt)->way_back);
    in_force_ = way_back;
    in_force_.back_to.clear();
    return way_back;
  }
  // A plan is judged by a reading that it was not made from. A slow run's reading covers so little virtual time that
  // a few guests have all of its work, and hindsight would always find a better plan.
  Measurements expected = expected_after(*reading);
  const bool has_new_speeds = have_speeds_changed(in_force_, expected);
  Prospect prospect = !trial_ && (has_new_speeds || are_loads_telling(*reading))
                          ? weigh(sketch, *reading, std::move(expected))
                          : Prospect{};
  learn_loads(*reading);
  // One disturbed reading must not wipe out what the others have shown.
  seconds_lost_ = prospect.gain > (has_new_speeds ? kLeastGainFromNewSpeeds : kLeastGain) * reading->slowdown
                      ? seconds_lost_ + prospect.gain * reading->simulated
                      : seconds_lost_ * kKeptAfterACalmReading;
  if (auto fewer = !trial_ && meter_.is_split_on_one_host() ? weigh_fewer_cores(now, *reading, sketch) : std::nullopt) {
    return ask_to_move(now, {std::move(*fewer), 0, meter_.most_bytes()}, reading->slowdown);
  }
  // Where most hosts are slow, or all share a machine, it is chance which are slowest just now.
  const auto is_slow = [](const auto& speed) { return speed.second < 1; };
  const bool is_plain =
      has_new_speeds && are_hosts_apart_ &&
      2 * std::ranges::count_if(reading->measured.speed, is_slow) <= std::ssize(reading->measured.speed);
  // What has been lost is a guess at what will be, but no imbalance outlasts the run.
  if (std::min(seconds_lost_, prospect.gain * in_seconds(left)) <
      cost_.of(prospect.bytes, is_plain ? kLeastCostForSpeeds : kLeastCostForLoads, now)) {
    return std::nullopt;
  }
  return ask_to_move(now, std::move(prospect), reading->slowdown);
}

Measurements Balancer::ask_to_move(WallTime now, Prospect prospect, double slowdown) {
  has_asked_ = true;
  cost_.note_asked(now, prospect.bytes);
  // The oldest reading may be from before whatever calls for the move.
  paces_.erase(paces_.begin(), paces_.end() - std::min(paces_.size(), kSteadyReadings - 1));
  trial_ = {std::exchange(in_force_, std::move(prospect.planned_by)), pace_of_late(), prospect.gain / slowdown};
  for (const engine::WorkerSummary& worker : workers_) {
    trial_->way_back.back_to.push_back({worker.host, worker.guests});
  }
  return in_force_;
}

}  // namespace simclock::cluster
