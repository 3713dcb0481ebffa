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
  std::optional<Instant> next(Instant clock, Instant asked, WallTime now) {
    const Duration gained = clock - std::exchange(clock_, clock);
    const Duration spent = now - std::exchange(looked_at_, now);
    // At the end of an interval they may be held, or about to skip. Each permit costs every host without guests two
    // messages, so there are at most two in an interval.
    if (clock >= kNever || clock == records::start_of(records::interval_of(clock)) || asked > clock + lead_ / 2) {
      return std::nullopt;
    }
    const bool runs_out_soon = in_seconds(asked - clock) * in_seconds(spent) < in_seconds(gained) * in_seconds(kNotice);
    return runs_out_soon ? std::optional(clock + lead_) : std::nullopt;
  }

 private:
  // Enough for a thousand hosts to answer.
  static constexpr Duration kNotice = 40ms;

  Duration lead_;
  Instant clock_;
  WallTime looked_at_;
};

}  // namespace simclock::cluster
