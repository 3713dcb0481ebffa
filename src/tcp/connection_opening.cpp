// The handshake.
#include "tcp/connection.h"

namespace simclock::tcp {
namespace {

constexpr uint16_t kLeastSize = 88;
constexpr uint8_t kSynAckRetries = 5;
// Linux repeats a SYN this many more times at one second before it starts to back off.
constexpr uint8_t kSteadySynRetries = 4;

Duration time_for_syn_retries(int retries) {
  Duration total{};
  for (int attempt = 0; attempt <= retries; ++attempt) {
    total += std::min<Duration>(kInitialTimeout * (1 << std::min(attempt, 7)), kMaxTimeout);
  }
  return total;
}

}  // namespace

void Connection::connect(Instant now) {
  terms_.ecn = options_.request_ecn || options_.congestion == Congestion::kDctcp;
  begin_handshake(now, State::kSynSent);
}

void Connection::accept(Instant now, const Segment& syn) {
  accept_answered(syn);
  begin_handshake(now, State::kSynReceived);
}

void Connection::accept_answered(const Segment& syn) {
  is_passive_ = true;
  ++totals_.segments_in;
  terms_.ecn = syn.has(kEce) && syn.has(kCwr);
  agree_terms(syn);
  state_ = State::kSynReceived;
  opened_at_ = kNever;  // Only the echo of a timestamp can give the round trip.
}

void Connection::begin_handshake(Instant now, State state) {
  state_ = state;
  opened_at_ = now;
  state_deadline_ = now + kInitialTimeout;
  send_syn(now);
}

void Connection::agree_terms(const Segment& syn) {
  terms_.sack = syn.sack_permitted;
  terms_.timestamps = syn.has_timestamps;
  terms_.scaling = syn.window_scale != kNoWindowScale;
  terms_.send_scale = terms_.scaling ? syn.window_scale : 0;
  terms_.receive_scale = terms_.scaling ? terms_.receive_scale : 0;
  const uint16_t option_bytes = terms_.timestamps ? kTimestampOptionBytes : 0;
  const uint16_t peer_size = syn.mss != 0 ? std::max(syn.mss, kLeastSize) : kDefaultSegmentSize;
  terms_.send_size = std::min(peer_size, terms_.receive_size) - option_bytes;
  terms_.largest_send_size = options_.max_segment != 0 ? terms_.send_size : peer_size - option_bytes;
  terms_.receive_size -= option_bytes;
  peer_timestamp_ = syn.timestamp;
  // Our own SYN went before the peer had agreed to timestamps.
  const uint32_t offered =
      ReceiveWindow::initial_size(options_, is_passive_ ? terms_.receive_size : terms_.offered_size());
  receiver_.start({syn.sequence + 1, syn.sequence + 1 + offered}, options_, terms_);
}

void Connection::send_syn(Instant now) {
  const bool is_answer = state_ == State::kSynReceived;
  Segment syn = make_segment(now, is_answer ? kSyn | kAck : kSyn);
  syn.sequence = sender_.outstanding().begin - 1;
  syn.acknowledgement = is_answer ? receiver_.next() : Sequence{};
  syn.mss = is_answer ? terms_.offered_size() : terms_.receive_size;
  syn.window = ReceiveWindow::initial_size(options_, terms_.receive_size);
  syn.window_scale = terms_.scaling ? terms_.receive_scale : kNoWindowScale;
  syn.sack_permitted = terms_.sack;
  if (terms_.ecn) {
    syn.flags |= is_answer ? kEce : kEce | kCwr;
  }
  owes_syn_ = !output_.transmit(syn);
  totals_.segments_out += owes_syn_ ? 0 : 1;
  if (!owes_syn_ && next_syn_is_copy_) {
    next_syn_is_copy_ = false;
    ++totals_.segments_resent;
    output_.count(Incident::kRetransmit);
  }
}

// If the last one still waits for room, only one goes.
void Connection::repeat_syn(Instant now) {
  next_syn_is_copy_ = next_syn_is_copy_ || !owes_syn_;
  send_syn(now);
}

void Connection::on_segment_in_syn_sent(Instant now, const Segment& segment) {
  if (segment.has(kAck) && segment.acknowledgement != sender_.outstanding().end) {
    // Left from an earlier connection between these ports. The reset clears it, so try again soon.
    if (const auto reset = reset_for(segment)) {
      output_.transmit(*reset);
      state_deadline_ = retries_ == 0 ? std::min(state_deadline_, now + 10ms) : state_deadline_;
    }
  } else if (segment.has(kRst)) {
    if (segment.has(kAck)) {
      fail(ECONNREFUSED);
    }
  } else if (segment.has(kSyn)) {
    terms_.ecn &= segment.has(kEce);
    agree_terms(segment);
    if (segment.has(kAck)) {
      establish(now, segment);
      if (options_.delays_first_ack) {
        receiver_.acks().put_off(now);
      } else {
        receiver_.acks().demand();
        flush(now);
      }
    } else {
      state_ = State::kSynReceived;  // Both ends are connecting at once.
      send_syn(now);
    }
  }
}

// True if the connection is now open and the segment has more to give.
bool Connection::on_segment_in_syn_received(Instant now, const Segment& segment) {
  const bool repeats_syn = segment.has(kSyn) && segment.sequence + 1 == receiver_.next();
  if (segment.has(kRst)) {
    if (segment.sequence == receiver_.next()) {
      fail(ECONNRESET);
    }
  } else if (!segment.has(kAck)) {
    if (repeats_syn) {
      peer_timestamp_ = segment.timestamp;
      opened_at_ = kNever;  // An answer could now be to either copy.
      repeat_syn(now);
    } else if (segment.has(kSyn)) {
      challenge(now);
    }
  } else if (segment.acknowledgement != sender_.outstanding().end) {
    if (const auto reset = reset_for(segment)) {
      output_.transmit(*reset);
    }
  } else if (repeats_syn || receiver_.is_acceptable(segment)) {
    establish(now, segment);
    return true;
  }
  return false;
}

void Connection::establish(Instant now, const Segment& segment) {
  const Instant sent_at = retries_ == 0 && opened_at_ != kNever ? opened_at_ : echoed_at(now, segment);
  const Duration sample = sent_at == kNever ? Duration::zero() : std::max<Duration>(now - sent_at, 1us);
  // On a very long path the first SYN gets through after all, and nothing was lost.
  const bool had_losses = retries_ > 1 && sent_at >= to_timestamp_tick(opened_at_) + 1ms;
  receiver_.window().on_established(now);
  sender_.start(now, terms_, segment, sample, had_losses);
  choose_congestion_control();
  receiver_.window().apply(options_);
  state_ = State::kEstablished;
  events_ |= kStateChanged;
  owes_syn_ = false;
  retries_ = soft_error_ = 0;
  last_heard_at_ = now;
  restart_keepalive(now);
}

void Connection::choose_congestion_control() {
  const bool lacks_marks = options_.congestion == Congestion::kDctcp && !terms_.ecn;
  sender_.use(lacks_marks ? Congestion::kReno : options_.congestion);
}

Duration Connection::handshake_timeout() const {
  const int doublings = std::clamp(retries_ - (is_passive_ ? 0 : kSteadySynRetries), 0, 7);
  return std::min<Duration>(kInitialTimeout * (1 << doublings), kMaxTimeout);
}

void Connection::on_handshake_timer(Instant now) {
  const uint8_t steady = is_passive_ ? 0 : kSteadySynRetries;
  const bool has_user_timeout = !is_passive_ && options_.user_timeout_ms != 0 && opened_at_ != kNever;
  const Instant limit = has_user_timeout ? opened_at_ + std::chrono::milliseconds(options_.user_timeout_ms) : kNever;
  // The steady retries do not lengthen the wait: it is over once plain doubling would have used up the count.
  const bool out_of_time = !is_passive_ && !has_user_timeout && opened_at_ != kNever &&
                           now - opened_at_ >= time_for_syn_retries(options_.syn_retries);
  if (retries_ >= (is_passive_ ? kSynAckRetries : options_.syn_retries + steady) || now >= limit || out_of_time) {
    time_out();
    return;
  }
  ++retries_;
  output_.count(Incident::kTimeout);
  state_deadline_ = std::min(now + handshake_timeout(), limit);
  repeat_syn(now);
}

void Connection::on_unreachable(Sequence sequence, Errno error) {
  const Range outstanding = sender_.outstanding();
  if (is_opening() && sequence + 1 == outstanding.begin) {
    fail(error.code);
  } else if (!is_over() && outstanding.contains({sequence, sequence})) {
    soft_error_ = error.code;
  }
}

}  // namespace simclock::tcp
