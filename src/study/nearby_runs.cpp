#include "study/nearby_runs.h"

#include <fmt/format.h>

#include "records/analysis/text.h"

namespace simclock::study {
namespace {

// On one line. A run that has broken down takes its checks with it, so they are not named then.
std::string why_not_passed(const cluster::Summary& summary) {
  const auto first_line = [](const std::string& text) { return text.substr(0, text.find('\n')); };
  if (summary.status != "completed") {
    return "the run failed: " + first_line(summary.reason);
  }
  std::vector<std::string> reasons;
  for (const auto& [name, check] : summary.checks) {
    if (!check.has_passed()) {
      reasons.push_back(fmt::format("{} {}: {}", name,
                                    check.outcome == verdict::Outcome::kInconclusive ? "was inconclusive" : "failed",
                                    first_line(check.detail)));
    }
  }
  return fmt::format("{}", fmt::join(reasons, "; "));
}

}  // namespace

// Each run that passes makes the next likelier to pass too, as Laplace's rule of succession has it.
std::optional<size_t> Robustness::seeds_to_meet_it() const {
  constexpr double kChanceOfMissing = 0.01;
  constexpr size_t kFewestSeeds = 8;
  if (failed == 0) {
    return std::nullopt;
  }
  size_t seeds = 0;
  for (double all_pass = 1; all_pass > kChanceOfMissing; ++seeds) {
    all_pass *= static_cast<double>(tried - failed + seeds + 1) / static_cast<double>(tried + seeds + 2);
  }
  return std::max(seeds, kFewestSeeds);
}

Robustness NearbyRuns::measure(const Schedule& schedule, size_t count) {
  return try_seeds(schedule, count, [](const Robustness&) { return false; });
}

bool NearbyRuns::fails_in_at_least(size_t needed, const Schedule& schedule) {
  const auto is_decided = [&](const Robustness& so_far) {
    return so_far.failed >= needed || so_far.tried - so_far.failed > kUsualCount - needed;
  };
  return try_seeds(schedule, kUsualCount, is_decided).failed >= needed;
}

Robustness NearbyRuns::try_seeds(const Schedule& schedule, size_t count,
                                 const std::function<bool(const Robustness&)>& is_enough) {
  std::map<size_t, End>& known = ends_[drawn_.text_with(schedule)];
  const auto seed_of = [&](size_t number) -> uint64_t {
    return number + 1 < drawn_.seed() || drawn_.seed() == 0 ? number + 1 : number + 2;
  };
  const auto so_far = [&] {
    Robustness sum;
    for (const auto& [number, end] : known) {
      sum.tried += number < count ? 1 : 0;
      sum.failed += number < count && end.has_failed_so ? 1 : 0;
      if (number < count && !end.other.empty()) {
        sum.others.push_back(fmt::format("seed {}: {}", seed_of(number), end.other));
      }
    }
    return sum;
  };
  const auto plan = [&](size_t number) -> std::optional<Trials::Plan> {
    if (known.contains(number) || is_enough(so_far())) {
      return std::nullopt;
    }
    // Another seed may draw a `start` that the events do not fit.
    const std::optional<std::string> text = drawn_.if_valid(drawn_.text_with(schedule, seed_of(number)));
    if (!text) {
      known[number] = {.other = "the events do not fit the guests' starts that it draws"};
      return std::nullopt;
    }
    return Trials::Plan{.scenario = *text, .is_cold = true};
  };
  const auto note = [&](size_t number, const cluster::Summary& summary) {
    known[number] = failure_.is_in(summary)        ? End{.has_failed_so = true}
                    : cluster::has_passed(summary) ? End{}
                                                   : End{.other = records::harmless(why_not_passed(summary))};
    return is_enough(so_far());
  };
  trials_.find_first({count, plan, note});
  return so_far();
}

}  // namespace simclock::study
