#pragma once

#include "events/timeline.h"

namespace simclock::events {

// The speed that a guest's disk will have when it gets to a request that queues now. An event whose pick or cue is
// still open cannot be foreseen.
class DiskForecast {
 public:
  static bool is_changed_by(const scenario::SettingsChange& change) {
    return change.sets("disk.bandwidth") || change.sets("disk.iops");
  }

  // Make a new one after each `set` event and each end of one, with `timeline` just past that.
  DiskForecast(const scenario::Scenario& scenario, GuestId guest, Timeline timeline);

  // `starts` never decreases. Only `bandwidth` and `iops` are kept up.
  const scenario::Disk& at(const scenario::Scenario& scenario, Instant starts);
  // The speed stays as at() last gave it until then, at least.
  [[nodiscard]] Instant next_event(const scenario::Scenario& scenario) const {
    return ahead_.next_at(scenario.guests[guest_]);
  }

 private:
  Timeline ahead_;
  scenario::Disk settings_;
  GuestId guest_;
};

}  // namespace simclock::events
