// The sender's one timer, which serves for retransmission, tail probes, suspected losses and closed windows.
#include "tcp/sender.h"

namespace simclock::tcp {
namespace {

// How long Linux's 15 retries take, and its 8 for a socket that has been closed.
constexpr Duration kPatience = 924'600ms;
constexpr Duration kOrphanPatience = 102'200ms;
constexpr uint8_t kMaxUnansweredProbes = 15;
// Added to short waits, to allow for a peer that is a little slow.
constexpr Duration kSlack = 2ms;
// TCP_THIN_LINEAR_TIMEOUTS: with fewer segments out, this many timeouts do not double the next.
constexpr uint32_t kThinSegments = 4;
constexpr uint8_t kThinTimeouts = 6;

Duration user_timeout(const Options& options) {
  return options.user_timeout_ms != 0 ? std::chrono::milliseconds(options.user_timeout_ms) : kForever;
}

}  // namespace

Instant Sender::timeout_of_first() const {
  return flight_.board[flight_.board.first()].sent_at + flight_.round_trip.timeout();
}

void Sender::await_ack(Instant now, Instant timeout_at) {
  const bool may_probe = !recovery_ || ((phase() == Phase::kOpen || phase() == Phase::kReducing) &&
                                        !recovery_->has_probe_out() && exemption_ == Exemption::kNone);
  if (!has_sack_ || !may_probe) {
    set_alarm(Alarm::kRetransmit, now, paced(now, timeout_at));
    return;
  }
  // The acknowledgement of a lone segment may be delayed.
  const Duration wait = 2 * flight_.round_trip.smoothed() + (flight_.board.size() == 1 ? kMinTimeout : kSlack);
  const Instant due = flight_.round_trip.is_known() ? std::min(now + wait, timeout_at) : timeout_at;
  set_alarm(Alarm::kTailProbe, now, paced(now, due));
}

void Sender::rearm_after_ack(Instant now, const AckReport& ack) {
  if (ack.advanced) {
    exemption_ = Exemption::kNone;
  }
  const Instant suspects_due = recovery_ ? recovery_->take_suspects_due() : kNever;
  if (flight_.board.empty()) {
    clear_alarm();
  } else if (suspects_due != kNever) {
    set_alarm(Alarm::kSuspects, now, suspects_due + kSlack);
  } else if (ack.advanced) {
    await_ack(now, now + flight_.round_trip.timeout());
  } else if (alarm_ == Alarm::kTailProbe && phase() >= Phase::kRecovering) {
    set_alarm(Alarm::kRetransmit, now, paced(now, timeout_of_first()));
  }
  if (peer_window_ == 0 && timeouts_ != 0) {
    stalled_since_ = now;  // The peer is alive, and has only taken back its window.
  }
}

Sender::TimerResult Sender::on_timer(Instant now, const Options& options, bool is_orphan) {
  switch (alarm_) {
    case Alarm::kRetransmit:
      return on_retransmit_timer(now, options, is_orphan);
    case Alarm::kPersist:
      return on_persist_timer(now, options, is_orphan);
    case Alarm::kTailProbe:
      recovery();
      exemption_ = Exemption::kTailProbe;
      set_alarm(Alarm::kRetransmit, now, paced(now, now + flight_.round_trip.timeout()));
      break;
    case Alarm::kSuspects:
      recovery().on_suspects_due(now);
      set_alarm(Alarm::kRetransmit, now, paced(now, timeout_of_first()));
      break;
    case Alarm::kNone:
      break;
  }
  return TimerResult::kContinue;
}

Sender::TimerResult Sender::on_retransmit_timer(Instant now, const Options& options, bool is_orphan) {
  if (timeouts_ == 0) {
    const bool was_resent = flight_.board[flight_.board.first()].ever_resent;
    stalled_since_ = was_resent && phase() != Phase::kTimedOut ? std::min(recovery().first_resent_at(), now) : now;
  }
  const Duration patience = is_orphan ? kOrphanPatience : kPatience;
  if (timeouts_ != 0 && now - stalled_since_ >= (options.user_timeout_ms != 0 ? user_timeout(options) : patience)) {
    return TimerResult::kGiveUp;
  }
  recovery().on_timeout(now, timeouts_ != 0);
  timeouts_ += timeouts_ < UINT8_MAX ? 1 : 0;
  exemption_ = Exemption::kNone;
  if (pacer_) {
    pacer_->exempt_next();
  }
  const bool is_thin = options.thin_linear_timeouts && !is_finished_ && flight_.board.size() < kThinSegments;
  is_thin&& timeouts_ <= kThinTimeouts ? flight_.round_trip.forget_backoff() : flight_.round_trip.back_off();
  const Instant user_limit = std::max(stalled_since_ + user_timeout(options), now + 1ms);
  set_alarm(Alarm::kRetransmit, now, std::min(now + flight_.round_trip.timeout(), user_limit));
  return TimerResult::kTimedOut;
}

Sender::TimerResult Sender::on_persist_timer(Instant now, const Options& options, bool is_orphan) {
  constexpr uint8_t kMaxBackoff = 10;
  if (window_left() != 0) {
    // A cork, a small window or a very slow pace held the data back.
    exemption_ = Exemption::kPersist;
    if (pacer_) {
      pacer_->exempt_next();
    }
    clear_alarm();
    return TimerResult::kContinue;
  }
  if (persist_backoff_ == 0) {
    stalled_since_ = now;
  }
  if (now - stalled_since_ >= user_timeout(options) || unanswered_probes_ >= kMaxUnansweredProbes ||
      (is_orphan && persist_backoff_ >= kMaxBackoff)) {
    return TimerResult::kGiveUp;
  }
  ++unanswered_probes_;
  persist_backoff_ = std::min<uint8_t>(persist_backoff_ + 1, kMaxBackoff);
  const Duration wait = std::min(flight_.round_trip.timeout() * (1 << persist_backoff_), kMaxTimeout);
  set_alarm(Alarm::kPersist, now, std::min(now + wait, stalled_since_ + user_timeout(options)));
  return TimerResult::kProbeWindow;
}

}  // namespace simclock::tcp
