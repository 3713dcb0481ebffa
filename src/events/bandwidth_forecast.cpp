#include "events/bandwidth_forecast.h"

namespace simclock::events {

BandwidthForecast::BandwidthForecast(const scenario::Scenario& scenario, GuestId guest, bool is_uplink,
                                     const Timeline& timeline)
    : ahead_(timeline), guest_(guest), is_uplink_(is_uplink) {
  ahead_.forget_coming_decisions(scenario, guest);
  review(scenario);
}

Bandwidth BandwidthForecast::at(const scenario::Scenario& scenario, Instant starts) {
  while (ahead_.next_at(scenario.guests[guest_]) <= starts) {
    const auto event = ahead_.take(scenario.guests[guest_]);
    if (event && event->changes_settings() &&
        scenario.changes[event->value].sets(scenario::SettingsChange::kQueuedToo)) {
      review(scenario);
    }
  }
  return bandwidth_;
}

void BandwidthForecast::review(const scenario::Scenario& scenario) {
  const scenario::GuestSettings settings = ahead_.settings(scenario, guest_);
  bandwidth_ = (is_uplink_ ? settings.uplink : settings.downlink).bandwidth;
}

}  // namespace simclock::events
