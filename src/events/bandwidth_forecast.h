#pragma once

#include "events/timeline.h"

namespace simclock::events {

// The bandwidth that one direction of a guest's access link will have when a packet that queues now starts to be sent.
// An event whose pick or cue is still open cannot be foreseen, so it reaches only the packets that join after it.
class BandwidthForecast {
 public:
  // Make a new one after each `set` event and each end of one, with `timeline` just past that.
  BandwidthForecast(const scenario::Scenario& scenario, GuestId guest, bool is_uplink, const Timeline& timeline = {});

  // `starts` never decreases.
  Bandwidth at(const scenario::Scenario& scenario, Instant starts);

 private:
  void review(const scenario::Scenario& scenario);

  Timeline ahead_;
  Bandwidth bandwidth_;
  GuestId guest_;
  bool is_uplink_;
};

}  // namespace simclock::events
