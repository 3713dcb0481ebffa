#pragma once

#include "events/bandwidth_forecast.h"

namespace simclock::network {

// One direction of a guest's access link that events change.
class AccessLink {
 public:
  AccessLink(const scenario::Scenario& scenario, const events::Decisions& decisions, GuestId guest, bool is_uplink)
      : scenario_(scenario),
        decisions_(decisions),
        guest_(guest),
        is_uplink_(is_uplink),
        forecast_(scenario, guest, is_uplink) {
    review();
  }

  // For a packet that joins the queue now, and starts to be sent at `starts`. Neither ever decreases.
  const scenario::LinkSpec& at(Instant now, Instant starts) {
    timeline_.hear_cues(scenario_.guests[guest_], decisions_, now);
    while (timeline_.next_at(scenario_.guests[guest_]) <= now) {
      if (const auto event = timeline_.take(scenario_, guest_, decisions_, now); event && event->changes_settings()) {
        review();
        forecast_ = {scenario_, guest_, is_uplink_, timeline_};
      }
    }
    spec_.bandwidth = forecast_.at(scenario_, starts);
    return spec_;
  }

 private:
  void review() {
    const scenario::GuestSettings settings = timeline_.settings(scenario_, guest_);
    spec_ = is_uplink_ ? settings.uplink : settings.downlink;
  }

  const scenario::Scenario& scenario_;
  const events::Decisions& decisions_;
  GuestId guest_;
  bool is_uplink_;
  events::Timeline timeline_;
  events::BandwidthForecast forecast_;
  scenario::LinkSpec spec_;
};

}  // namespace simclock::network
