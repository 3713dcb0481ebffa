#pragma once

// A failure may hang on exact timing, and then goes when a program is moved or a guest is added. Another `seed` upsets
// a run as much as those do, and leaves its faults as they are. So the *nearby* runs of a schedule are those with other
// seeds.

#include <map>
#include <string>
#include <vector>

#include "study/drawn_run.h"
#include "study/failure.h"
#include "study/trials.h"

namespace simclock::study {

struct Robustness {
  size_t failed = 0;
  size_t tried = 0;
  std::vector<std::string> others;  // For people: each seed that was inconclusive or failed in another way, and why.

  // How many seeds a study needs to meet the failure 99 times in 100, whatever rate these figures leave possible.
  // Nothing if none has failed.
  [[nodiscard]] std::optional<size_t> seeds_to_meet_it() const;
};

class NearbyRuns {
 public:
  static constexpr size_t kUsualCount = 16;

  NearbyRuns(const DrawnRun& drawn, const Failure& failure, Trials& trials)
      : drawn_(drawn), failure_(failure), trials_(trials) {}

  // Of the first so many. It has tried fewer if it was interrupted.
  Robustness measure(const Schedule& schedule, size_t count = kUsualCount);
  // Of the usual count. It runs no more of them than it takes to tell.
  bool fails_in_at_least(size_t needed, const Schedule& schedule);

 private:
  struct End {
    bool has_failed_so = false;
    std::string other;  // Empty if it has, or has passed.
  };

  // Until `is_enough` says so of those that are known.
  Robustness try_seeds(const Schedule& schedule, size_t count, const std::function<bool(const Robustness&)>& is_enough);

  const DrawnRun& drawn_;
  const Failure& failure_;
  Trials& trials_;
  std::map<std::string, std::map<size_t, End>> ends_;  // By scenario, and by the number of the nearby run.
};

}  // namespace simclock::study
