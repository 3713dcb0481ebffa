#include "tcp/recovery.h"

namespace simclock::tcp {

uint32_t LossRecovery::in_flight() const {
  const uint32_t in_flight = flight_.board.in_flight();
  return in_flight - std::min(duplicates_, in_flight);
}

void LossRecovery::on_sent_new() {
  ++sent_while_reducing_;
  owes_reduction_notice_ = false;
}

void LossRecovery::on_resent(Instant now, Scoreboard::Number number) {
  ++sent_while_reducing_;
  first_resent_at_ = std::min(first_resent_at_, now);
  if (undo_) {
    ++undo_->copies;
  }
  if (has_sack_) {
    rack_.on_resent(now, number);
  }
}

void LossRecovery::on_delivered(Instant now, const SentSegment& segment, AckReport& ack) {
  // Linux takes the SACK blocks first, so what is acknowledged in order has the last word on the round trip.
  const bool is_timed = rack_.on_delivered(now, segment, flight_.round_trip, !(ack.sacked && ack.is_timed_in_order));
  ack.is_timed_in_order |= is_timed && !ack.sacked;
  const bool fills_hole = highest_delivered_ && segment.range.end < *highest_delivered_;
  if (!fills_hole) {
    highest_delivered_ = segment.range.end;
  }
  if (!segment.ever_resent) {
    original_arrived_ |= has_sack_ && segment.range.end <= episode_end_;
    if (fills_hole) {
      note_reordering(segment.range.begin);
    }
  }
}

void LossRecovery::note_reordering(Sequence late) {
  rack_.on_reordering();
  if (highest_delivered_ && late < *highest_delivered_) {
    farthest_reordering_ = std::max(farthest_reordering_, *highest_delivered_ - late);
  }
}

uint32_t LossRecovery::reordering(uint32_t segment_size) const {
  constexpr uint32_t kMost = 300;
  return std::clamp((farthest_reordering_ + segment_size - 1) / segment_size, kDuplicateThreshold, kMost);
}

void LossRecovery::on_ack(Instant now, const AckReport& ack, uint32_t segment_size) {
  prefers_new_data_ = false;
  note_needless_copies(ack, segment_size);
  judge_probe(ack);
  count_duplicates(ack);
  if (ack.marked && undo_) {
    undo_->threshold = 0;
  }
  finish_episode(ack);

  const uint32_t lost_before = flight_.board.lost();
  const uint32_t resent_before = flight_.board.resent();
  bool looks_for_losses = true;
  if (phase_ == Phase::kTimedOut) {
    continue_timed_out(ack);
  } else if (phase_ == Phase::kRecovering) {
    looks_for_losses = continue_recovering(ack);
  } else if (phase_ <= Phase::kDisorder && were_all_copies_needless()) {
    undo();
  }
  if (looks_for_losses && (rack_.take_news() || !has_sack_)) {
    detect_losses(now, ack.advanced);
  }

  const bool lost_a_copy = flight_.board.resent() < resent_before;
  if (flight_.board.lost() != 0 && (phase_ < Phase::kRecovering || (phase_ == Phase::kTimedOut && lost_a_copy))) {
    start_recovering(ack.marked);
  } else if (phase_ <= Phase::kDisorder && ack.marked) {
    undo_.reset();
    start_reducing(Signal::kMark);
  } else if (phase_ <= Phase::kDisorder) {
    settle();
  }
  if (is_reducing()) {
    const bool stands_for_delivery = !has_sack_ && ack.is_duplicate;
    const bool found_losses = lost_a_copy || flight_.board.lost() > lost_before;
    reduce_in_proportion(stands_for_delivery ? 1 : ack.delivered, ack.advanced && !found_losses);
  }
}

void LossRecovery::note_needless_copies(const AckReport& ack, uint32_t segment_size) {
  const Range block = ack.duplicate_block;
  if (block.empty()) {
    return;
  }
  if (probe_ && probe_->end == block.end) {
    probe_.reset();
  } else {
    rack_.on_needless_copy(flight_.outstanding);
  }
  if (undo_ && block.end > undo_->from) {
    undo_->needless_copies += (block.size() + segment_size - 1) / segment_size;
  }
}

// A probe that was a copy either repaired a loss, which calls for a smaller window, or drew a duplicate.
void LossRecovery::judge_probe(const AckReport& ack) {
  if (!probe_ || flight_.outstanding.begin < probe_->end) {
    return;
  }
  if (!probe_->is_copy || (ack.is_duplicate && !ack.sacked)) {
    probe_.reset();
  } else if (flight_.outstanding.begin > probe_->end) {
    start_reducing(Signal::kLoss);
    flight_.window.set_size(flight_.window.threshold());
    settle();
  }
}

void LossRecovery::count_duplicates(const AckReport& ack) {
  if (has_sack_) {
    return;
  }
  if (ack.advanced) {
    const bool is_partial = phase_ == Phase::kRecovering && flight_.outstanding.begin < episode_end_;
    duplicates_ = is_partial ? duplicates_ - std::min(duplicates_, std::max(ack.delivered, 1U) - 1) : 0;
  } else if (ack.is_duplicate && duplicates_ + 1 < flight_.board.size()) {
    ++duplicates_;
  }
}

void LossRecovery::finish_episode(const AckReport& ack) {
  const Sequence acknowledged = flight_.outstanding.begin;
  // The segment that carries CWR lies just past the end, and marks are echoed until it arrives.
  if (phase_ == Phase::kReducing && acknowledged > episode_end_) {
    flight_.window.set_size(flight_.window.threshold());
    settle();
  } else if (phase_ == Phase::kRecovering && acknowledged >= episode_end_) {
    if (were_all_copies_needless() || was_only_delayed(ack)) {
      undo();
    } else {
      rack_.on_recovery_end();
      flight_.window.set_size(flight_.window.threshold());
    }
    settle();
  }
}

// False while the hole has proved to be reordering, but copies are still out.
bool LossRecovery::continue_recovering(const AckReport& ack) {
  if (ack.advanced && was_only_delayed(ack)) {
    note_reordering(ack.acknowledged_from);
    if (flight_.board.resent() != 0) {
      return false;
    }
    flight_.board.forget_losses();
    rack_.rewind();
  } else if (!were_all_copies_needless()) {
    return true;
  }
  undo();
  settle();
  return true;
}

// F-RTO (RFC 5682): a timeout was false if a segment that was sent only once, before it, arrives.
void LossRecovery::continue_timed_out(const AckReport& ack) {
  const bool is_false_alarm = (ack.advanced && (were_all_copies_needless() || was_only_delayed(ack))) ||
                              (doubts_timeout_ && original_arrived_ && undo_);
  if (is_false_alarm) {
    flight_.board.forget_losses();
    rack_.rewind();
    undo();
  }
  if (is_false_alarm || flight_.outstanding.begin >= episode_end_) {
    settle();
  } else if (doubts_timeout_ && flight_.outstanding.end > episode_end_) {
    doubts_timeout_ = !ack.sacked && !ack.is_duplicate;
  } else if (doubts_timeout_ && ack.advanced) {
    doubts_timeout_ = prefers_new_data_ = ack.can_send_new;
  }
}

void LossRecovery::detect_losses(Instant now, bool advanced) {
  Scoreboard& board = flight_.board;
  if (has_sack_) {
    suspects_due_ = rack_.detect_losses(now, board, flight_.round_trip, phase_ >= Phase::kRecovering);
    return;
  }
  const bool is_first_lost =
      phase_ == Phase::kRecovering ? advanced : phase_ < Phase::kRecovering && duplicates_ >= kDuplicateThreshold;
  if (is_first_lost && !board.empty()) {
    board.mark_lost(board.first());
  }
}

void LossRecovery::on_suspects_due(Instant now) {
  const uint32_t before = in_flight();
  detect_losses(now, false);
  suspects_due_ = kNever;
  if (in_flight() != before && phase_ != Phase::kRecovering) {
    start_recovering(false);
    reduce_in_proportion(1, false);
  }
}

void LossRecovery::on_timeout(Instant now, bool is_repeated) {
  Scoreboard& board = flight_.board;
  if (board[board.first()].is_sacked()) {
    board.forget_sacks();  // The peer has thrown away what it reported.
  }
  // So many segments overtook the first that it was lost, whatever the path's disorder was thought to be.
  if (phase_ <= Phase::kDisorder && board.sacked() >= kDuplicateThreshold) {
    farthest_reordering_ = 0;
  }
  const Duration patience = std::max(rack_.latest_sample(), flight_.round_trip.smoothed());
  for (auto number = board.first(); number < board.end(); ++number) {
    if (number == board.first() || board[number].sent_at + patience <= now) {
      board.mark_lost(number);
    }
  }
  if (phase_ <= Phase::kDisorder || flight_.outstanding.begin >= episode_end_ ||
      (phase_ == Phase::kTimedOut && !is_repeated)) {
    prepare_undo(is_reducing() ? flight_.window.threshold() : flight_.window.proven_threshold());
    window_before_ = flight_.window.size();
    flight_.window.lower_threshold(Signal::kLoss);
  }
  duplicates_ = 0;
  flight_.window.collapse(in_flight());
  doubts_timeout_ = phase_ < Phase::kRecovering || is_repeated;
  original_arrived_ = prefers_new_data_ = false;
  owes_reduction_notice_ = true;
  phase_ = Phase::kTimedOut;
  episode_end_ = flight_.outstanding.end;
  probe_.reset();
}

void LossRecovery::on_too_large() {
  if (phase_ == Phase::kTimedOut) {
    return;
  }
  if (!is_reducing()) {
    flight_.window.set_threshold(flight_.window.proven_threshold());
  }
  undo_.reset();
  doubts_timeout_ = false;
  phase_ = Phase::kTimedOut;
  episode_end_ = flight_.outstanding.end;
}

bool LossRecovery::has_copies_out() const {
  const Scoreboard& board = flight_.board;
  return board.resent() != 0 || (!board.empty() && board[board.first()].ever_resent);
}

void LossRecovery::settle() {
  if (!has_copies_out()) {
    first_resent_at_ = kNever;
  }
  const bool has_holes = flight_.board.sacked() + flight_.board.lost() + duplicates_ != 0;
  phase_ = has_holes || has_copies_out() ? Phase::kDisorder : Phase::kOpen;
}

void LossRecovery::start_recovering(bool marked) {
  prepare_undo(is_reducing() || marked ? 0 : flight_.window.proven_threshold());
  if (!is_reducing()) {
    start_reducing(Signal::kLoss);
  }
  if (!has_copies_out()) {
    first_resent_at_ = kNever;
  }
  phase_ = Phase::kRecovering;
}

void LossRecovery::start_reducing(Signal signal) {
  phase_ = Phase::kReducing;
  episode_end_ = flight_.outstanding.end;
  probe_.reset();
  window_before_ = flight_.window.size();
  delivered_while_reducing_ = sent_while_reducing_ = 0;
  flight_.window.lower_threshold(signal);
  owes_reduction_notice_ = true;
}

// Proportional rate reduction (RFC 6937) spreads the reduction over a round trip.
void LossRecovery::reduce_in_proportion(uint32_t delivered, bool may_grow) {
  if (delivered == 0) {
    return;
  }
  delivered_while_reducing_ += delivered;
  const int64_t threshold = flight_.window.threshold();
  const int64_t room = threshold - in_flight();
  int64_t allowed = 0;
  if (room < 0) {
    allowed = (threshold * delivered_while_reducing_ + window_before_ - 1) / window_before_ - sent_while_reducing_;
  } else {
    const int64_t owed = int64_t{delivered_while_reducing_} - sent_while_reducing_;
    allowed = std::min(room, std::max<int64_t>(owed, delivered) + (may_grow ? 1 : 0));
  }
  allowed = std::max<int64_t>(allowed, sent_while_reducing_ == 0 ? 1 : 0);
  flight_.window.set_size(std::max<int64_t>(in_flight() + allowed, 1));
}

void LossRecovery::prepare_undo(uint32_t threshold) {
  undo_ = {.from = flight_.outstanding.begin, .threshold = threshold, .copies = flight_.board.resent()};
}

bool LossRecovery::were_all_copies_needless() const {
  return undo_ && undo_->copies != 0 && undo_->needless_copies >= undo_->copies;
}

// The Eifel test (RFC 3522): the peer echoes a timestamp from before the first copy.
bool LossRecovery::was_only_delayed(const AckReport& ack) const {
  return undo_ && (first_resent_at_ == kNever || ack.echoed_at < to_timestamp_tick(first_resent_at_));
}

void LossRecovery::undo() {
  CongestionWindow& window = flight_.window;
  if (undo_ && undo_->threshold != 0) {
    window.set_size(std::max(window.size(), window_before_));
    if (undo_->threshold > window.threshold()) {
      window.set_threshold(undo_->threshold);
      owes_reduction_notice_ = false;
    }
  }
  undo_.reset();
  rack_.note_news();
}

}  // namespace simclock::tcp
