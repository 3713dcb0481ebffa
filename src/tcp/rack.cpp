#include "tcp/rack.h"

namespace simclock::tcp {

bool Rack::on_delivered(Instant now, const SentSegment& segment, const RoundTrip& round_trip, bool takes_sample) {
  const Duration sample = now - segment.sent_at;
  if (segment.ever_resent && sample < round_trip.minimum()) {
    return false;  // Too soon for the copy: it was the original that arrived.
  }
  latest_sample_ = takes_sample ? sample : latest_sample_;
  has_news_ = true;
  if (!is_overtaken(segment)) {
    newest_sent_at_ = segment.sent_at;
    newest_end_ = segment.range.end;
  }
  return true;
}

bool Rack::is_overtaken(const SentSegment& segment) const {
  return segment.sent_at < newest_sent_at_ || (segment.sent_at == newest_sent_at_ && segment.range.end < newest_end_);
}

void Rack::on_needless_copy(Range outstanding) {
  constexpr uint8_t kRecoveriesToKeep = 16;
  if (!has_seen_reordering_ || (widened_until_ && outstanding.begin < *widened_until_)) {
    return;
  }
  allowance_steps_ += allowance_steps_ < UINT8_MAX ? 1 : 0;
  recoveries_to_keep_steps_ = kRecoveriesToKeep;
  widened_until_ = outstanding.end;
}

void Rack::on_recovery_end() {
  if (recoveries_to_keep_steps_ == 0 || --recoveries_to_keep_steps_ == 0) {
    allowance_steps_ = 1;
    widened_until_.reset();
  }
}

Duration Rack::allowance(const Scoreboard& board, const RoundTrip& round_trip, bool in_recovery) const {
  if (!has_seen_reordering_ && (in_recovery || board.sacked() >= kDuplicateThreshold)) {
    return {};
  }
  return std::min(round_trip.minimum() / 4 * allowance_steps_, round_trip.smoothed());
}

std::optional<Scoreboard::Number> Rack::oldest_original(const Scoreboard& board) {
  for (next_original_ = std::max(next_original_, board.first()); next_original_ < board.end(); ++next_original_) {
    const SentSegment& segment = board[next_original_];
    if (!segment.is_sacked() && !segment.lost && !segment.resent) {
      return next_original_;
    }
  }
  return std::nullopt;
}

bool Rack::is_in_flight(const Copy& copy, const Scoreboard& board) {
  return copy.number >= board.first() && board[copy.number].resent && board[copy.number].sent_at == copy.sent_at;
}

std::optional<Scoreboard::Number> Rack::oldest_copy(const Scoreboard& board) {
  for (; !copies_.empty(); copies_.pop_front()) {
    if (is_in_flight(copies_.front(), board)) {
      return copies_.front().number;
    }
  }
  return std::nullopt;
}

Instant Rack::detect_losses(Instant now, Scoreboard& board, const RoundTrip& round_trip, bool in_recovery) {
  const Duration patience = latest_sample_ + allowance(board, round_trip, in_recovery);
  bool has_suspects = false;
  for (const auto oldest : {&Rack::oldest_original, &Rack::oldest_copy}) {
    for (auto number = (this->*oldest)(board); number && is_overtaken(board[*number]);
         number = (this->*oldest)(board)) {
      if (board[*number].sent_at + patience > now) {
        has_suspects = true;
        break;
      }
      board.mark_lost(*number);
    }
  }
  return has_suspects ? last_suspect_sent_at(board) + patience : kNever;
}

Instant Rack::last_suspect_sent_at(const Scoreboard& board) const {
  Instant last = Instant::min();
  for (auto number = next_original_; number < board.end(); number += std::max(board[number].sacked_run, 1U)) {
    if (const SentSegment& segment = board[number]; !segment.is_sacked() && !segment.lost && !segment.resent) {
      if (!is_overtaken(segment)) {
        break;
      }
      last = std::max(last, segment.sent_at);
    }
  }
  for (auto copy = copies_.begin(); copy != copies_.end() && copy->sent_at <= newest_sent_at_; ++copy) {
    if (is_in_flight(*copy, board) && is_overtaken(board[copy->number])) {
      last = std::max(last, copy->sent_at);
    }
  }
  return last;
}

}  // namespace simclock::tcp
