#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/task.h"

namespace simclock::cluster {

// Where some of a run's wall time went, in seconds. The causes add up to all of it; the guests, to the part in which
// the clock waited for one of them.
struct WallTimeUse {
  using Seconds = std::map<std::string, double>;

  Seconds by_cause;
  Seconds by_guest;

  void add(const WallTimeUse& other, double scale = 1);
  [[nodiscard]] double total() const;
  // To the microsecond, and with only the guests that took most.
  [[nodiscard]] WallTimeUse abridged(size_t most_guests) const;
};

// What one host did meanwhile, in seconds.
struct HostTime {
  WallTimeUse::Seconds workers;  // By cause, summed over all of them.
  std::vector<double> busy;      // For each worker, the time in which it did not wait.
  WallTimeUse::Seconds cores;    // As Linux counts them.

  // To the millisecond, and without the causes that took less.
  [[nodiscard]] HostTime abridged() const;
};

using HostTimes = std::map<std::string, HostTime>;

std::string cause_name(Task task);

// The largest first.
std::vector<std::pair<std::string, double>> largest_of(const WallTimeUse::Seconds& seconds, size_t most);

}  // namespace simclock::cluster
