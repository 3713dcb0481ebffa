// The ways in which a connection ends.
#include "tcp/connection.h"

namespace simclock::tcp {
namespace {

constexpr Duration kTimeWait = 60s;

}  // namespace

void Connection::shutdown_send(Instant now) {
  if (is_opening()) {
    abort(now);
  } else if (!is_send_shut_) {
    is_send_shut_ = true;
    state_ = state_ == State::kCloseWait ? State::kLastAck : State::kFinWait1;
    events_ |= kStateChanged;
    sender_.finish();
    flush(now);
  }
}

void Connection::shutdown_receive() {
  is_receive_shut_ = true;
  events_ |= kStateChanged;
}

void Connection::close(Instant now) {
  is_orphan_ = is_receive_shut_ = true;
  if (receiver_.unread() != 0 || is_opening()) {
    abort(now);
  } else if (state_ == State::kFinWait2) {
    await_fin_as_orphan(now);
  } else if (!is_over()) {
    shutdown_send(now);
  }
}

void Connection::abort(Instant now) {
  if (!is_over()) {
    if (state_ != State::kSynSent) {
      send_reset(now);
    }
    fail(ECONNRESET);
  }
  receiver_.discard();
}

bool Connection::is_flushing() const {
  return state_ == State::kFinWait1 || state_ == State::kClosing || state_ == State::kLastAck;
}

void Connection::on_fin(Instant now) {
  is_receive_shut_ = true;
  events_ |= kStateChanged;
  if (state_ == State::kEstablished) {
    state_ = State::kCloseWait;
    receiver_.acks().set_dialogue(true);  // Our own FIN is likely to follow, and can carry the acknowledgement.
    return;
  }
  receiver_.acks().demand();
  if (state_ == State::kFinWait1) {
    state_ = State::kClosing;
  } else {
    end(State::kTimeWait, now + kTimeWait);
  }
}

void Connection::on_fin_acknowledged(Instant now) {
  if (state_ == State::kLastAck) {
    end(State::kClosed);
  } else if (state_ == State::kClosing) {
    end(State::kTimeWait, now + kTimeWait);
  } else {
    state_ = State::kFinWait2;
    events_ |= kStateChanged;
    if (is_orphan_) {
      await_fin_as_orphan(now);
    }
  }
}

void Connection::await_fin_as_orphan(Instant now) {
  if (options_.fin_timeout_s < 0) {
    abort(now);
  } else {
    state_deadline_ = now + (options_.fin_timeout_s != 0 ? std::chrono::seconds(options_.fin_timeout_s) : kTimeWait);
  }
}

void Connection::on_segment_in_time_wait(Instant now, const Segment& segment) {
  if (segment.has(kRst)) {
    if (segment.sequence == receiver_.next()) {
      end(State::kClosed);
    }
  } else if (segment.has(kFin) || !segment.payload.empty()) {
    state_deadline_ = now + kTimeWait;
    receiver_.acks().demand();
    send_ack(now);
  } else if (segment.has(kSyn) || segment.sequence != receiver_.next()) {
    challenge(now);
  }
}

bool Connection::yields_to(const Segment& syn) const {
  const bool is_later =
      terms_.timestamps && syn.has_timestamps && static_cast<int32_t>(syn.timestamp - peer_timestamp_) > 0;
  return state_ == State::kTimeWait && syn.has(kSyn) && !syn.has(kAck | kRst) &&
         (syn.sequence > receiver_.next() || is_later);
}

// Bytes that have come stay readable.
void Connection::end(State state, Instant deadline) {
  state_ = state;
  state_deadline_ = deadline;
  is_send_shut_ = is_receive_shut_ = true;
  owes_syn_ = false;
  events_ |= kStateChanged;
  sender_.discard();
  if (state == State::kClosed) {
    receiver_.acks().on_ack_sent();
  }
}

void Connection::fail(int error) {
  error_ = error;
  end(State::kClosed);
}

void Connection::time_out() { fail(soft_error_ != 0 ? std::exchange(soft_error_, 0) : ETIMEDOUT); }

}  // namespace simclock::tcp
