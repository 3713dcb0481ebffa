#pragma once

#include <deque>
#include <optional>
#include <utility>

#include "tcp/round_trip.h"
#include "tcp/scoreboard.h"

namespace simclock::tcp {

inline constexpr uint32_t kDuplicateThreshold = 3;

// Finds losses by time (RFC 8985): a segment is lost once a later one has arrived, and it has had long enough to
// follow.
class Rack {
 public:
  // False if the segment tells nothing.
  bool on_delivered(Instant now, const SentSegment& segment, const RoundTrip& round_trip, bool takes_sample);
  void on_resent(Instant now, Scoreboard::Number number) { copies_.push_back({now, number}); }
  void on_reordering() { has_seen_reordering_ = true; }
  void on_needless_copy(Range outstanding);
  void on_recovery_end();
  // Looks again at segments that were wrongly given up.
  void rewind() { next_original_ = 0; }

  // Whether anything has been delivered, or given back, since the last call.
  bool take_news() { return std::exchange(has_news_, false); }
  void note_news() { has_news_ = true; }
  // Marks what is lost. Returns when the last suspect's time is up, or kNever.
  Instant detect_losses(Instant now, Scoreboard& board, const RoundTrip& round_trip, bool in_recovery);
  // The round trip of the latest delivery.
  [[nodiscard]] Duration latest_sample() const { return latest_sample_; }

 private:
  struct Copy {
    Instant sent_at;
    Scoreboard::Number number;
  };

  [[nodiscard]] Duration allowance(const Scoreboard& board, const RoundTrip& round_trip, bool in_recovery) const;
  [[nodiscard]] bool is_overtaken(const SentSegment& segment) const;
  std::optional<Scoreboard::Number> oldest_original(const Scoreboard& board);
  static bool is_in_flight(const Copy& copy, const Scoreboard& board);
  std::optional<Scoreboard::Number> oldest_copy(const Scoreboard& board);
  [[nodiscard]] Instant last_suspect_sent_at(const Scoreboard& board) const;

  // First transmissions leave in the scoreboard's order and copies in this queue's, so each is passed only once.
  Scoreboard::Number next_original_ = 0;
  std::deque<Copy> copies_;

  Instant newest_sent_at_ = Instant::min();
  Sequence newest_end_;
  Duration latest_sample_{};
  std::optional<Sequence> widened_until_;
  uint8_t allowance_steps_ = 1;
  uint8_t recoveries_to_keep_steps_ = 0;
  bool has_seen_reordering_ = false;
  bool has_news_ = false;
};

}  // namespace simclock::tcp
