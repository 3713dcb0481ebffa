#pragma once

#include <optional>
#include <utility>

#include "base/time.h"
#include "records/format/interval.h"

namespace simclock::cluster {

// Asks for the workers' next permit while they still have some of the last, so that they do not stand still for its
// round trip. No permit reaches further past their clock than one that they would have asked for themselves. No I/O.
class PermitForecast {
 public:
  // Guests may run up to a `window` past a permit.
  explicit PermitForecast(Duration window) : lead_(records::kInterval - window) {}

  // `clock` is the slowest worker's, and `asked` the end of the last permit that was asked for.
  std::optional<Instant> next(Instant clock, Instant asked, bool is_a_guest_running, WallTime now) {
    // It moves a lookahead at a time, which may take many looks.
    if (clock != clock_) {
      gained_ = clock - std::exchange(clock_, clock);
      spent_ = now - std::exchange(moved_at_, now);
    }
    const bool may_be_held_or_about_to_skip =
        !is_a_guest_running && clock == records::start_of(records::interval_of(clock));
    // Each permit costs every host without guests two messages, so there are at most two in an interval.
    if (clock >= kNever || may_be_held_or_about_to_skip || asked > clock + lead_ / 2) {
      return std::nullopt;
    }
    const bool runs_out_soon =
        in_seconds(asked - clock) * in_seconds(spent_) < in_seconds(gained_) * in_seconds(now - moved_at_ + kNotice);
    return runs_out_soon ? std::optional(clock + lead_) : std::nullopt;
  }

 private:
  // Enough for a thousand hosts to answer.
  static constexpr Duration kNotice = 40ms;

  Duration lead_;
  Instant clock_;
  WallTime moved_at_;
  Duration gained_{};  // In its last move.
  Duration spent_{};
};

}  // namespace simclock::cluster
