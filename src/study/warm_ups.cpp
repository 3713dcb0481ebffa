#include "study/warm_ups.h"

#include <algorithm>

#include "base/error.h"
#include "cluster/coordinator/resuming/outline.h"

namespace simclock::study {
namespace {

struct Candidate {
  cluster::ScenarioOutline outline;
  const Point* point;
  Instant with_previous;  // Until when it has the past of the one before it.
};

// One warm-up serves all of them, unless splitting them where they part soonest would save half as much again. Virtual
// time is a poor guide to cost, since a store's first second is its dearest, and each warm-up keeps its runs waiting.
void group(std::span<const Candidate> row, std::vector<WarmUp>& warm_ups) {
  constexpr double kLeastGainOfASplit = 1.5;
  const auto common_until = [](std::span<const Candidate> part) {
    return part.size() < 2 ? kStart
                           : std::ranges::min_element(part.subspan(1), {}, &Candidate::with_previous)->with_previous;
  };
  const auto saved_by = [&](std::span<const Candidate> part) {
    return static_cast<double>(part.size() - 1) * in_seconds(common_until(part) - kStart);
  };
  const Instant until = common_until(row);
  std::vector<std::span<const Candidate>> parts;
  double saved_by_parts = 0;
  for (auto first = row.begin(); first != row.end(); first += std::ssize(parts.back())) {
    parts.emplace_back(first, std::find_if(first + 1, row.end(), [&](const Candidate& each) {
                         return each.with_previous - kStart <= (until - kStart) * kLeastGainOfASplit;
                       }));
    saved_by_parts += saved_by(parts.back());
  }
  if (saved_by_parts > kLeastGainOfASplit * saved_by(row)) {
    std::ranges::for_each(parts, [&](std::span<const Candidate> part) { group(part, warm_ups); });
  } else if (until > kStart) {
    WarmUp& warm_up = warm_ups.emplace_back(WarmUp{.until_ns = to_ns(until)});
    for (const Candidate& candidate : row) {
      warm_up.points.push_back(*candidate.point);
      for (const auto& [cue, after] : candidate.outline.common_after_cues(row.front().outline)) {
        int64_t& least = warm_up.after_cues_ns.try_emplace(cue, after.count()).first->second;
        least = std::min(least, after.count());
      }
    }
  }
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
  for (size_t index = 1; index < candidates.size(); ++index) {
    candidates[index].with_previous = candidates[index].outline.common_until(candidates[index - 1].outline);
  }
  std::vector<WarmUp> warm_ups;
  group(candidates, warm_ups);
  return warm_ups;
}

}  // namespace simclock::study
