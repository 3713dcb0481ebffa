// The path of an arriving segment (RFC 9293, section 3.10.7, with the checks of RFC 5961 and RFC 7323).
#include "tcp/connection.h"

namespace simclock::tcp {

void Connection::on_segment(Instant now, const Segment& segment, bool has_memory) {
  ++totals_.segments_in;
  const bool ends_handshake = state_ == State::kSynReceived;
  switch (state_) {
    case State::kClosed:
      return;
    case State::kSynSent:
      return on_segment_in_syn_sent(now, segment);
    case State::kTimeWait:
      return on_segment_in_time_wait(now, segment);
    case State::kSynReceived:
      if (!on_segment_in_syn_received(now, segment)) {
        return;
      }
      break;
    default:
      break;
  }
  if (has_memory) {
    receiver_.reopen_window();
  }
  if (screen(now, segment) && on_ack(now, segment)) {
    if (!ends_handshake && segment.payload.size() < receiver_.acks().full_size()) {
      receiver_.window().note_echo(segment.timestamp_echo);
    }
    if (segment.end() != segment.sequence) {
      has_memory || segment.payload.empty() ? on_data(now, segment) : receiver_.on_lack_of_memory();
    }
  }
  flush(now);
}

// The pointer is to the byte after the urgent one (RFC 6093).
std::optional<uint64_t> Connection::urgent_place_in(const Segment& segment) const {
  const Sequence urgent = segment.sequence + (std::max<uint32_t>(segment.urgent_pointer, 1) - 1);
  if (!segment.has(kUrg) || !segment.has(kAck) || segment.has(kSyn | kRst) || state_ == State::kSynSent || is_over() ||
      receiver_.has_fin() || !receiver_.is_acceptable(segment) || !is_credible(segment.acknowledgement) ||
      urgent < receiver_.next()) {
    return std::nullopt;
  }
  return bytes_received() + (urgent - receiver_.next());
}

// False if the segment has to be dropped.
bool Connection::screen(Instant now, const Segment& segment) {
  constexpr Duration kTimestampLife = 24 * 24h;
  if (segment.has(kRst)) {
    on_reset(now, segment);
    return false;
  }
  if (segment.has(kSyn)) {
    challenge(now);
    return false;
  }
  const bool is_empty = segment.end() == segment.sequence;
  const bool is_stale = segment.has_timestamps && static_cast<int32_t>(segment.timestamp - peer_timestamp_) < -1 &&
                        now - last_heard_at_ < kTimestampLife;
  if (!receiver_.is_acceptable(segment) || (is_stale && !is_empty)) {
    is_empty ? challenge(now) : receiver_.on_unusable(segment);
    return false;
  }
  if (segment.has_timestamps && !is_stale && segment.sequence <= receiver_.acknowledged()) {
    peer_timestamp_ = segment.timestamp;
  }
  return segment.has(kAck);
}

void Connection::on_reset(Instant now, const Segment& segment) {
  if (segment.sequence == receiver_.next() || (receiver_.has_fin() && segment.sequence + 1 == receiver_.next())) {
    fail(state_ == State::kCloseWait ? EPIPE : ECONNRESET);
  } else if (receiver_.is_acceptable(segment)) {
    challenge(now);
  }
}

// Tells a confused peer where we stand. The limit keeps two confused ends from answering each other for ever.
void Connection::challenge(Instant now) {
  if (now >= next_challenge_at_) {
    next_challenge_at_ = now + 500ms;
    send_ack(now);
  }
}

bool Connection::is_credible(Sequence acknowledgement) const {
  const Range outstanding = sender_.outstanding();
  return acknowledgement <= outstanding.end && acknowledgement >= outstanding.begin - sender_.largest_peer_window();
}

bool Connection::on_ack(Instant now, const Segment& segment) {
  if (!is_credible(segment.acknowledgement)) {
    challenge(now);
    return false;
  }
  last_heard_at_ = now;
  retries_ = soft_error_ = 0;
  sender_.on_ack(now, segment, echoed_at(now, segment), terms_);
  if (is_send_shut_ && state_ != State::kFinWait2 && sender_.is_fin_acknowledged()) {
    on_fin_acknowledged(now);
  }
  return !is_over();
}

void Connection::on_data(Instant now, const Segment& segment) {
  const bool is_finishing = state_ == State::kFinWait1 || state_ == State::kFinWait2;
  if (is_finishing && is_receive_shut_ && segment.sequence + segment.payload.size() > receiver_.next() &&
      !segment.payload.empty()) {
    send_reset(now);  // Nobody will read it (RFC 2525, section 2.17).
    fail(ECONNRESET);
    return;
  }
  if (terms_.ecn) {
    note_congestion_marks(now, segment);
  }
  const bool reports_first = receiver_.must_report_before(segment);
  if (reports_first) {
    send_ack(now);
  }
  const RoundTrip& round_trip = sender_.flight().round_trip;
  const bool had_fin = receiver_.has_fin();
  const uint32_t unread = receiver_.unread();
  if (receiver_.on_data(now, segment, terms_, round_trip.timeout()) && receiver_.has_enough(options_)) {
    events_ |= kReadable;
  }
  if (reports_first) {
    receiver_.acks().waive();  // Linux lets that acknowledgement stand for this segment too.
  }
  totals_.bytes_received += receiver_.unread() - unread;
  totals_.data_segments_in += segment.payload.empty() ? 0 : 1;
  if (const Instant echoed = echoed_at(now, segment);
      echoed != kNever && segment.payload.size() >= receiver_.acks().full_size()) {
    receiver_.window().add_round_trip(to_timestamp_tick(now - echoed), segment.timestamp_echo);
  }
  if (receiver_.has_fin() && !had_fin) {
    on_fin(now);
  }
}

void Connection::note_congestion_marks(Instant now, const Segment& segment) {
  AckPolicy& acks = receiver_.acks();
  const bool is_marked = segment.ecn == Ecn::kCongested;
  if (segment.has(kCwr)) {
    acks.demand();  // The peer's window may now be a single segment.
  }
  if (!marks_every_segment()) {
    // RFC 3168: echo a mark until the peer says that it has slowed down.
    echoes_mark_ &= !segment.has(kCwr);
    if (is_marked && !echoes_mark_) {
      echoes_mark_ = true;
      acks.hurry(2, receiver_.last_offered());
    }
  } else if (is_marked != echoes_mark_) {
    // DCTCP echoes exactly, so what came before the change gets an acknowledgement of its own.
    if (acks.deadline() != kNever) {
      send_ack(now);
    }
    echoes_mark_ = is_marked;
    acks.demand();
  }
}

Instant Connection::echoed_at(Instant now, const Segment& segment) const {
  const auto age = std::chrono::milliseconds(static_cast<int32_t>(timestamp(now) - segment.timestamp_echo));
  if (!segment.has_timestamps || age < 0ms) {
    return kNever;
  }
  return to_timestamp_tick(now) - age;
}

}  // namespace simclock::tcp
