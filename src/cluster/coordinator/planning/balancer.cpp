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
// So that a new plan can catch up with one that has saved less for longer.
constexpr size_t kMostProspects = 4;
constexpr double kKeptAfterACalmReading = 0.75;
constexpr double kCostsRemembered = 2;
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
// Among dozens of shared machines, one or another is always clearly slow for some seconds.
constexpr double kFarSlower = 0.5;
// Times what their load explains. Workers that are microseconds apart cost some of it on any host.
constexpr double kCollapse = 2;

double speed_in(const Measurements& measured, HostId host) {
  return measured.speed.contains(host) ? measured.speed.at(host) : 1;
}

struct Bottleneck {
  double slowdown = 0;
  HostId host = 0;
};

// The slowdown if keeping step cost nothing: that of the busiest worker, or of the busiest host's cores together.
// And while a host stands still all do, however few guests it has.
Bottleneck bottleneck_of(const std::vector<engine::WorkerSummary>& workers, const LoadMeter::Reading& reading) {
  Bottleneck worst;
  std::map<HostId, double> load_on_a_core;
  for (const engine::WorkerSummary& worker : workers) {
    double load = 0;
    for (const GuestId guest : worker.guests) {
      load += reading.measured.guest_load[guest];
    }
    load /= speed_in(reading.measured, worker.host);
    const double absence = reading.absence.contains(worker.host) ? reading.absence.at(worker.host) : 0;
    const double slowdown =
        std::max({load, load_on_a_core[worker.host] += load / worker.host_cores, absence * reading.slowdown});
    worst = slowdown > worst.slowdown ? Bottleneck{slowdown, worker.host} : worst;
  }
  return worst;
}

// By host, the guests of each of its workers.
using Seating = std::map<HostId, std::set<std::set<GuestId>>>;

Seating seating_of(const std::vector<engine::WorkerSummary>& workers) {
  Seating seating;
  for (const engine::WorkerSummary& worker : workers) {
    seating[worker.host].emplace(worker.guests.begin(), worker.guests.end());
  }
  return seating;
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

// Whether a host that is far slower, and has no guests now, would get some. It may relieve one that is worse by far.
bool fills_a_straggler(const std::vector<engine::WorkerSummary>& present,
                       const std::vector<engine::WorkerSummary>& next, const Measurements& measured) {
  const auto speed_of = [&](const engine::WorkerSummary& worker) { return speed_in(measured, worker.host); };
  const double slowest = speed_of(*std::ranges::min_element(present, {}, speed_of));
  return std::ranges::any_of(next, [&](const engine::WorkerSummary& worker) {
    return speed_of(worker) < kFarSlower && slowest >= speed_of(worker) * kFarSlower &&
           std::ranges::count(present, worker.host, &engine::WorkerSummary::host) == 0;
  });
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
  prospects_.clear();
  seconds_lost_to_width_ = 0;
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

Measurements Balancer::expected_after(const LoadMeter::Reading& reading) const {
  Measurements expected = reading.measured;
  expected.speed = meter_.speeds().lasting_speeds();
  for (const auto& [host, speed] : expected.speed) {
    if (const double share = meter_.speeds().share_of(host);
        are_hosts_apart_ && std::max(speed, share) < kClearlySlow) {
      expected.crowded[host] = share;
    }
  }
  expected.guest_load = usual_loads_.expected_after(expected.guest_load, !are_loads_telling(reading));
  return expected;
}

Balancer::Prospect Balancer::think_of(const Sketch& sketch, Measurements expected) const {
  Prospect prospect{expected, sketch(expected)};
  prospect.bytes = bytes_to_move_to(prospect.plan);
  // What one more host gains is less than the model's own error, which a comparison within the model leaves out.
  if (have_speeds_changed(in_force_, expected)) {
    expected.speed = in_force_.speed;
    prospect.present_by_model = sketch(expected).predicted_slowdown;
  }
  return prospect;
}

bool Balancer::gathers_guests(const engine::Plan& plan) const {
  return !shares_memory_ && 2 * count_hosts(plan.workers) <= count_hosts(workers_);
}

// Workers on a host that is short of cores wait for strangers' time slices, and at every step if they are microseconds
// apart. No load shows that, but the other hosts' waits do. This is the slowdown from those that `plan` would end.
double Balancer::waits_for_slow_hosts(const engine::Plan& plan, const LoadMeter::Reading& reading) const {
  if (!are_hosts_apart_) {
    return 0;
  }
  Seating present = seating_of(workers_);
  Seating next = seating_of(plan.workers);
  const double by_loads = bottleneck_of(workers_, reading).slowdown;
  double worst = 0;
  for (const auto& [host, share] : reading.waited_for) {
    const double speed = speed_in(reading.measured, host);
    const double waits = share * (1 - reading.saving) * reading.slowdown;
    const bool has_collapsed =
        is_tight_ && speed < kClearlySlow && present[host].size() > 1 && waits > kCollapse * by_loads;
    if (has_collapsed ? next[host] != present[host] : speed < kFarSlower && next[host].empty()) {
      worst = std::max(worst, waits);
    }
  }
  return worst;
}

// Both must agree: the first leaves out the cost of keeping in step, and the second is only a model of it.
double Balancer::gain_of(const Prospect& prospect, const LoadMeter::Reading& reading) const {
  const engine::Plan& plan = prospect.plan;
  if (plan.fill > engine::kFullHost) {
    return 0;
  }
  const double bottleneck = std::max(bottleneck_of(workers_, reading).slowdown, waits_for_slow_hosts(plan, reading));
  const double relief = bottleneck - bottleneck_of(plan.workers, reading).slowdown;
  // Gathering guests seldom relieves a worker, but ends the waits for other hosts' messages.
  if (gathers_guests(plan) && are_loads_telling(reading)) {
    return std::min(relief + reading.between_hosts * reading.slowdown, reading.slowdown - plan.predicted_slowdown);
  }
  // Where the bottleneck is most of the slowdown, the waits that it causes go with it.
  const double waits_too = bottleneck > reading.slowdown / 2 ? std::max(reading.slowdown / bottleneck, 1.0) : 1;
  return std::min(relief * waits_too, std::max(reading.slowdown, prospect.present_by_model) - plan.predicted_slowdown);
}

// Before any guest is restored on another machine, every host writes checkpoints of all that it has.
uint64_t Balancer::bytes_to_move_to(const engine::Plan& plan) const {
  return static_cast<uint64_t>((most_arriving(workers_, plan.workers) + (are_hosts_apart_ ? 1 : 0)) *
                               meter_.most_bytes());
}

// Disturbed readings must not wipe out what the others have shown, and the dearer a move is, the more there will be
// before it has paid.
void Balancer::credit(Prospect& prospect, const LoadMeter::Reading& reading, bool is_telling) const {
  const double least = have_speeds_changed(in_force_, prospect.planned_by) ? kLeastGainFromNewSpeeds : kLeastGain;
  const double gain = is_telling ? gain_of(prospect, reading) : 0;
  auto& [seconds, simulated] = prospect.savings;
  prospect.gain = gain > least * reading.slowdown ? gain : 0;
  if (prospect.gain > 0) {
    seconds += gain * reading.simulated;
    simulated += reading.simulated;
    return;
  }
  const double memory = kCostsRemembered * MoveCost::of_bytes(prospect.bytes);
  const double kept = std::max(kKeptAfterACalmReading, memory / (memory + reading.slowdown * reading.simulated));
  seconds = std::max(seconds * kept + std::min(gain, 0.0) * reading.simulated, 0.0);
  simulated = seconds > 0 ? simulated * kept : 0;
}

// A plan is judged by readings that it was not made from, and keeps only what it has saved itself. A slow run's reading
// covers so little virtual time that a few guests have all of its work, and hindsight would always find a better plan.
void Balancer::weigh_prospects(const Sketch& sketch, const LoadMeter::Reading& reading) {
  Measurements expected = expected_after(reading);
  const bool is_telling = !trial_ && (have_speeds_changed(in_force_, expected) || are_loads_telling(reading));
  if (is_telling) {
    Prospect latest = think_of(sketch, std::move(expected));
    const auto known = std::ranges::find(prospects_, seating_of(latest.plan.workers),
                                         [](const Prospect& each) { return seating_of(each.plan.workers); });
    if (known != prospects_.end()) {
      latest.savings = known->savings;
      prospects_.erase(known);
    }
    prospects_.push_back(std::move(latest));
  }
  std::ranges::for_each(prospects_, [&](Prospect& prospect) { credit(prospect, reading, is_telling); });
  std::ranges::stable_sort(prospects_, std::greater{}, [](const Prospect& each) { return each.savings.seconds; });
  prospects_.resize(std::min(prospects_.size(), kMostProspects));
}

// A host's slowness and the flights of messages do not end with a burst, but a busy worker's load may. And a plan that
// did without a host must not do so once that has recovered.
bool Balancer::would_outlast_a_move(const Prospect& prospect, const LoadMeter::Reading& reading) const {
  const Measurements lasting{.speed = meter_.speeds().lasting_speeds()};
  const auto has_recovered = [&](const auto& speed) {
    return speed.second < kFarSlower && speed_in(lasting, speed.first) == 1;
  };
  const Bottleneck bottleneck = bottleneck_of(workers_, reading);
  return std::ranges::none_of(prospect.planned_by.speed, has_recovered) &&
         (prospect.savings.simulated >= in_seconds(lead()) || gathers_guests(prospect.plan) ||
          speed_in(lasting, bottleneck.host) < kFarSlower ||
          waits_for_slow_hosts(prospect.plan, reading) > bottleneck.slowdown);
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
  weigh_prospects(sketch, *reading);
  ++readings_;
  usual_loads_.learn(reading->measured.guest_load, reading->simulated);
  if (auto fewer = !trial_ && meter_.is_split_on_one_host() ? weigh_fewer_cores(now, *reading, sketch) : std::nullopt) {
    return ask_to_move(now, std::move(*fewer), meter_.most_bytes(), 0);
  }
  const auto found = std::ranges::find_if(
      prospects_, [&](const Prospect& each) { return each.gain > 0 && would_outlast_a_move(each, *reading); });
  if (found == prospects_.end()) {
    return std::nullopt;
  }
  Prospect& best = *found;
  // Where most hosts are slow, or all share a machine, it is chance which are slowest just now.
  const auto is_slow = [](const auto& speed) { return speed.second < 1; };
  const bool is_plain =
      are_hosts_apart_ && have_speeds_changed(in_force_, best.planned_by) &&
      2 * std::ranges::count_if(reading->measured.speed, is_slow) <= std::ssize(reading->measured.speed);
  // What has been lost is a guess at what will be, but no imbalance outlasts the run.
  if (std::min(best.savings.seconds, best.gain * in_seconds(left)) <
      cost_.of(best.bytes, is_plain ? kLeastCostForSpeeds : kLeastCostForLoads, now)) {
    return std::nullopt;
  }
  // Guests may have grown since the plan was made, so that it now needs a straggler's room. That is no move for speed.
  if (fills_a_straggler(workers_, sketch(best.planned_by).workers, best.planned_by)) {
    prospects_.erase(found);
    return std::nullopt;
  }
  return ask_to_move(now, std::move(best.planned_by), best.bytes, best.gain / reading->slowdown);
}

Measurements Balancer::ask_to_move(WallTime now, Measurements planned_by, uint64_t bytes, double hoped_share) {
  has_asked_ = true;
  cost_.note_asked(now, bytes);
  // The oldest reading may be from before whatever calls for the move.
  paces_.erase(paces_.begin(), paces_.end() - std::min(paces_.size(), kSteadyReadings - 1));
  trial_ = {std::exchange(in_force_, std::move(planned_by)), pace_of_late(), hoped_share};
  for (const engine::WorkerSummary& worker : workers_) {
    trial_->way_back.back_to.push_back({worker.host, worker.guests});
  }
  return in_force_;
}

}  // namespace simclock::cluster
