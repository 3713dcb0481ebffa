#pragma once

#include <deque>
#include <vector>

#include "base/time.h"

namespace simclock::cluster {

// The virtual time that passes before a move between machines takes effect. It needs several checkpoints, and each
// waits for the end of an interval. However long a shorter burst takes in wall time, no move can help it.
inline constexpr Duration kLeadOfAMove = 500ms;

// What guests' loads will be once a move has taken effect, as far as earlier readings tell. No I/O.
class UsualLoads {
 public:
  // Loads count only as far as they last for `lead`, which may be zero.
  explicit UsualLoads(Duration lead) : lead_(in_seconds(lead)) {}

  // Of a reading that covered `simulated` seconds.
  void learn(const std::vector<double>& guest_load, double simulated);

  // The load is as large as `latest`, unless that is a burst. It divides among the guests as it usually does, or
  // evenly.
  [[nodiscard]] std::vector<double> expected_after(const std::vector<double>& latest, bool evenly) const;

 private:
  struct Total {
    double load = 0;
    double simulated = 0;
  };

  [[nodiscard]] double lasting_part_of(double total, size_t guests) const;

  double lead_;
  std::vector<double> by_guest_;  // A running mean of the readings.
  double weight_ = 0;             // Of that mean.
  std::deque<Total> totals_;      // The fewest of the last readings that cover the lead.
  double covered_ = 0;
};

}  // namespace simclock::cluster
