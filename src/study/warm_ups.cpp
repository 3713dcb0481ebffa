#include "study/warm_ups.h"

#include <algorithm>

#include "base/error.h"
#include "cluster/coordinator/outline.h"

namespace simclock::study {
namespace {

// It bounds the search. One more warm-up for so many runs costs next to nothing.
constexpr size_t kMostRunsOfAWarmUp = 1000;

struct Candidate {
  cluster::ScenarioOutline outline;
  const Point* point;
};

// The best grouping of the first so many candidates.
struct Grouping {
  double seconds_saved = 0;
  size_t last_group_size = 1;
  Instant last_group_until;
};

std::vector<Grouping> group_neighbours(const std::vector<Candidate>& candidates) {
  std::vector<Instant> with_previous(candidates.size());
  std::vector<Grouping> best(candidates.size() + 1);
  for (size_t end = 2; end <= candidates.size(); ++end) {
    with_previous[end - 1] = candidates[end - 1].outline.common_until(candidates[end - 2].outline);
    best[end].seconds_saved = best[end - 1].seconds_saved;
    Instant until = kNever;
    for (size_t size = 2; size <= std::min(end, kMostRunsOfAWarmUp) && until > kStart; ++size) {
      until = std::min(until, with_previous[end - size + 1]);
      const double saved = best[end - size].seconds_saved + static_cast<double>(size - 1) * in_seconds(until - kStart);
      if (saved > best[end].seconds_saved) {
        best[end] = {saved, size, until};
      }
    }
  }
  return best;
}

}  // namespace

std::vector<WarmUp> plan_warm_ups(const std::vector<Point>& points,
                                  const std::function<scenario::Scenario(const Point&)>& load) {
  std::vector<Candidate> candidates;
  for (const Point& point : points) {
    try {
      candidates.push_back({cluster::ScenarioOutline(load(point)), &point});
    } catch (const InputError&) {
      continue;  // Its run will say what is wrong.
    }
  }
  std::ranges::stable_sort(candidates, {}, &Candidate::outline);
  const std::vector<Grouping> best = group_neighbours(candidates);
  std::vector<WarmUp> warm_ups;
  for (size_t end = candidates.size(); end > 0; end -= best[end].last_group_size) {
    if (best[end].last_group_size > 1) {
      WarmUp& warm_up = warm_ups.emplace_back(WarmUp{.until_ns = to_ns(best[end].last_group_until)});
      for (size_t index = end - best[end].last_group_size; index < end; ++index) {
        warm_up.points.push_back(*candidates[index].point);
      }
    }
  }
  return warm_ups;
}

}  // namespace simclock::study
