#include "events/disk_forecast.h"

#include <utility>

namespace simclock::events {

DiskForecast::DiskForecast(const scenario::Scenario& scenario, GuestId guest, Timeline timeline)
    : ahead_(std::move(timeline)), settings_(ahead_.settings(scenario, guest).disk), guest_(guest) {
  ahead_.forget_coming_decisions(scenario, guest);
}

const scenario::Disk& DiskForecast::at(const scenario::Scenario& scenario, Instant starts) {
  while (ahead_.next_at(scenario.guests[guest_]) <= starts) {
    const auto event = ahead_.take(scenario.guests[guest_]);
    if (event && event->changes_settings() && is_changed_by(scenario.changes[event->value])) {
      settings_ = ahead_.settings(scenario, guest_).disk;
    }
  }
  return settings_;
}

}  // namespace simclock::events
