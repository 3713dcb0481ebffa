#pragma once

#include "tcp/congestion_window.h"
#include "tcp/round_trip.h"
#include "tcp/scoreboard.h"

namespace simclock::tcp {

// What a sender has on the path, and what it knows of the path.
struct Flight {
  Range outstanding;  // SND.UNA to SND.NXT.
  Scoreboard board;
  RoundTrip round_trip;
  CongestionWindow window;

  // Bytes a second: somewhat over the present rate, and twice it early in slow start. Only a Pacer holds to it.
  [[nodiscard]] uint64_t pace(uint32_t segment_size) const {
    const uint64_t percent = window.size() < window.threshold() / 2 ? 200 : 120;
    const uint64_t eighths_of_us = std::max<int64_t>(8 * round_trip.smoothed() / 1us, 1);
    return 80'000 * percent * std::max(window.size(), board.size()) * segment_size / eighths_of_us + 1;
  }
};

// What one acknowledgement changed.
struct AckReport {
  uint32_t delivered = 0;  // Segments, by either kind of acknowledgement.
  bool advanced = false;
  bool sacked = false;
  bool is_duplicate = false;  // It brought no data, no progress and no new window.
  bool marked = false;        // ECN-Echo.
  bool can_send_new = false;
  bool covers_copy = false;
  bool is_timed_in_order = false;  // RACK has taken a round trip from its cumulative part.
  Sequence acknowledged_from;
  Range duplicate_block;  // DSACK.
  // When the segments that it covers were sent, leaving out any that was sent twice.
  Instant oldest_sent_at = kNever;
  Instant newest_sent_at = kNever;
  Instant echoed_at = kNever;  // By its timestamp, so rounded down to a millisecond.
};

}  // namespace simclock::tcp
