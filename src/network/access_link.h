#pragma once

#include "events/timeline.h"

namespace simclock::network {

// One direction of a guest's access link that events change.
class AccessLink {
 public:
  AccessLink(const scenario::Scenario& scenario, const events::Picks& picks, GuestId guest, bool is_uplink)
      : scenario_(scenario), picks_(picks), guest_(guest), is_uplink_(is_uplink) {
    review();
  }

  // `now` never decreases.
  const scenario::LinkSpec& at(Instant now) {
    while (timeline_.next_at(scenario_.guests[guest_]) <= now) {
      if (timeline_.take(scenario_, guest_, picks_, now)) {
        review();
      }
    }
    return spec_;
  }

 private:
  void review() {
    const scenario::GuestSettings settings = timeline_.settings(scenario_, guest_);
    spec_ = is_uplink_ ? settings.uplink : settings.downlink;
  }

  const scenario::Scenario& scenario_;
  const events::Picks& picks_;
  GuestId guest_;
  bool is_uplink_;
  events::Timeline timeline_;
  scenario::LinkSpec spec_;
};

}  // namespace simclock::network
