#pragma once

#include <functional>
#include <string>

#include "schedules/world/world.h"

namespace simclock::schedules {

// Runs `test` as a thread of a new world for each of `count` seeds, until one fails. Each has a process of its own.
// SIMCLOCK_SEED=N runs that seed alone, and prints all that happens. SIMCLOCK_SEEDS=N-M runs those, whatever fails.
void for_each_seed(uint64_t count, const std::function<void(uint64_t seed)>& test, uint64_t first_seed = 0);

// Whether this seed has.
bool has_failed();

// Says what has happened, with the time and the machine, if one seed is run alone.
void narrate(const std::function<std::string()>& text);

// Runs `test` in a copy of the world in which every machine loses power now. The caller goes on as if none had.
void if_all_lost_power(const std::function<void()>& test);

// Counts across seeds, so that a test can require that what it is about has happened. Make it before for_each_seed.
class Tally {
 public:
  Tally();
  Tally(const Tally&) = delete;
  ~Tally();

  void operator+=(uint64_t more) { *count_ += more; }
  // Unless other seeds were asked for.
  void expect_at_least(uint64_t least) const;
  uint64_t operator*() const { return *count_; }

 private:
  uint64_t* count_;
};

}  // namespace simclock::schedules
