#pragma once

#include <vector>

#include "scenario/scenario.h"

namespace simclock::scenario {

// No packet takes longer from guest to guest, however full the queues, on links in any of the states that were added.
class LongestJourney {
 public:
  // With the links as they are at the start.
  explicit LongestJourney(const Scenario& scenario);

  void add(GuestId guest, const GuestSettings& settings);
  void add(const LinkChange& change);

  // At most kForever.
  [[nodiscard]] Duration time() const;

 private:
  // The worst of all the states that a link has been in.
  class SlowestLink {
   public:
    void add(const LinkSpec& spec, size_t mtu);
    // From joining a full queue to arriving.
    [[nodiscard]] double seconds() const;

   private:
    Duration latency_{};
    Duration reorder_delay_{};
    double bytes_ = 0;
    uint64_t bits_a_second_ = UINT64_MAX;
  };

  const Network& network_;
  std::vector<SlowestLink> access_links_;
  std::vector<SlowestLink> links_;
  double slowest_access_link_ = 0;
  double slowest_link_ = 0;
  double all_links_ = 0;
};

// Throws InputError if full queues could hold a packet for longer than the clock can count.
void check_longest_journey(const Scenario& scenario);

}  // namespace simclock::scenario
