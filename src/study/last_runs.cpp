#include "study/last_runs.h"

#include <algorithm>
#include <cmath>
#include <numeric>

namespace simclock::study {
namespace {

constexpr int kHalvings = 24;

// What the lanes can do by a deadline: each as many runs as it has time for, and then one more with others.
class Timetable {
 public:
  Timetable(std::span<const LaneOutlook> lanes, std::span<const double> speedups, double deadline)
      : lanes_(lanes), speedups_(speedups), deadline_(deadline), done_at_(lanes.size()) {
    for (size_t lane = 0; lane < lanes.size(); ++lane) {
      const auto [free_in, run_takes] = lanes[lane];
      const double runs = std::floor((deadline - free_in) / run_takes);
      runs_ += runs;
      done_at_[lane] = free_in + runs * run_takes;
      if (free_in == 0 && runs > 0 && (first_.empty() || run_takes < lanes[first_.front()].run_takes)) {
        first_ = {lane};
      }
    }
    team_up();
  }

  [[nodiscard]] double runs() const { return runs_; }
  // The lanes of a run that starts at once, if one does.
  [[nodiscard]] const std::vector<size_t>& first() const { return first_; }

 private:
  // Lanes that have about as much of a run's time left go together, since a team waits for its last and slowest.
  void team_up() {
    std::vector<size_t> order(lanes_.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, std::greater{},
                             [&](size_t lane) { return (deadline_ - done_at_[lane]) / lanes_[lane].run_takes; });
    for (std::span<const size_t> rest = order; !rest.empty();) {
      const std::span<const size_t> team = shortest_team_from(rest);
      runs_ += team.empty() ? 0 : 1;
      if (first_.empty() && std::ranges::all_of(team, [&](size_t lane) { return done_at_[lane] == 0; })) {
        first_.assign(team.begin(), team.end());
      }
      rest = rest.subspan(std::max<size_t>(team.size(), 1));
    }
  }

  [[nodiscard]] std::span<const size_t> shortest_team_from(std::span<const size_t> lanes) const {
    double start = 0;
    double slowest = 0;
    for (size_t last = 0; last < std::min(lanes.size(), speedups_.size()); ++last) {
      start = std::max(start, done_at_[lanes[last]]);
      slowest = std::max(slowest, lanes_[lanes[last]].run_takes);
      if (last > 0 && start + slowest / speedups_[last] <= deadline_) {
        return lanes.first(last + 1);
      }
    }
    return {};
  }

  std::span<const LaneOutlook> lanes_;
  std::span<const double> speedups_;
  double deadline_;
  std::vector<double> done_at_;  // With the runs that each does alone.
  double runs_ = 0;
  std::vector<size_t> first_;
};

}  // namespace

std::vector<size_t> lanes_for_next_run(std::span<const LaneOutlook> lanes, size_t waiting,
                                       std::span<const double> speedups) {
  if (lanes.empty()) {
    return {};
  }
  // The study cannot end before the runs that are under way.
  double too_soon = std::ranges::max(lanes, {}, &LaneOutlook::free_in).free_in;
  double enough = too_soon + (static_cast<double>(waiting) / lanes.size() + 2) *
                                 std::ranges::max(lanes, {}, &LaneOutlook::run_takes).run_takes;
  for (int halving = 0; halving < kHalvings; ++halving) {
    const double middle = std::midpoint(too_soon, enough);
    (Timetable(lanes, speedups, middle).runs() >= waiting ? enough : too_soon) = middle;
  }
  return Timetable(lanes, speedups, enough).first();
}

}  // namespace simclock::study
