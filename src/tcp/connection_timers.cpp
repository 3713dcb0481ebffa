#include "tcp/connection.h"

namespace simclock::tcp {

void Connection::on_timer(Instant now) {
  if (now < next_deadline()) {
    return;
  }
  if (now >= state_deadline_) {
    on_state_timer(now);
  }
  if (now >= sender_.deadline()) {
    on_sender_timer(now);
  }
  if (now >= sender_.pacing_deadline()) {
    sender_.on_pacing_timer(now);
  }
  if (now >= receiver_.acks().deadline()) {
    receiver_.acks().on_timer(sender_.flight().round_trip.timeout());
  }
  if (!is_opening()) {
    flush(now);
  }
}

void Connection::on_sender_timer(Instant now) {
  switch (sender_.on_timer(now, options_, is_orphan_)) {
    case Sender::TimerResult::kTimedOut:
      return output_.count(Incident::kTimeout);
    case Sender::TimerResult::kProbeWindow:
      return send_probe(now);
    case Sender::TimerResult::kGiveUp:
      return time_out();
    case Sender::TimerResult::kContinue:
      return;
  }
}

void Connection::on_state_timer(Instant now) {
  if (is_opening()) {
    on_handshake_timer(now);
  } else if (state_ == State::kTimeWait || (state_ == State::kFinWait2 && is_orphan_)) {
    end(State::kClosed);
  } else {
    on_keepalive_timer(now);
  }
}

void Connection::restart_keepalive(Instant now) {
  state_deadline_ = options_.keepalive ? now + std::chrono::seconds(options_.keepalive_idle_s) : kNever;
}

void Connection::on_keepalive_timer(Instant now) {
  if (!sender_.is_idle()) {
    restart_keepalive(now);  // The sender's own timer is watching the peer.
    return;
  }
  restart_keepalive(last_heard_at_);
  if (state_deadline_ > now) {
    return;
  }
  const auto user_timeout = std::chrono::milliseconds(options_.user_timeout_ms);
  const bool is_dead = user_timeout != 0ms ? retries_ != 0 && now - last_heard_at_ >= user_timeout
                                           : retries_ >= options_.keepalive_probes;
  if (is_dead) {
    send_reset(now);
    time_out();
    return;
  }
  send_probe(now);
  retries_ += retries_ < UINT8_MAX ? 1 : 0;
  state_deadline_ = now + std::chrono::seconds(options_.keepalive_interval_s);
}

}  // namespace simclock::tcp
