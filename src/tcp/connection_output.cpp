// Turns what the sender and the receiver want into segments. Nothing counts as sent until the output has taken it.
#include "tcp/connection.h"

namespace simclock::tcp {

uint32_t Connection::timestamp(Instant now) const { return now.time_since_epoch() / 1ms + timestamp_offset_; }

Segment Connection::make_segment(Instant now, uint8_t flags) const {
  return {.source_port = local_port_,
          .destination_port = remote_port_,
          .sequence = sender_.outstanding().end,
          .flags = flags,
          .ecn = marks_every_segment() ? Ecn::kCapable : Ecn::kNotCapable,
          .has_timestamps = terms_.timestamps,
          .timestamp = timestamp(now),
          .timestamp_echo = peer_timestamp_};
}

bool Connection::transmit(Segment& segment) {
  receiver_.fill(segment, terms_, terms_.send_size - segment.payload_size());
  segment.flags |= echoes_mark_ ? kEce : 0;
  if (!output_.transmit(segment)) {
    return false;
  }
  ++totals_.segments_out;
  receiver_.on_sent(segment, terms_);
  return true;
}

void Connection::resume(Instant now) {
  if (owes_syn_) {
    send_syn(now);
  } else if (!is_opening()) {
    flush(now);
  }
}

void Connection::allow_packets(uint32_t mtu) {
  if (const uint32_t size = terms_.send_size_for(mtu); size > terms_.send_size) [[unlikely]] {
    terms_.send_size = size;
    sender_.limit_segments(size);
  }
}

void Connection::limit_packets(Instant now, uint32_t mtu) {
  if (const uint32_t size = terms_.send_size_for(mtu); size < terms_.send_size) {
    terms_.send_size = size;
    sender_.limit_segments(size);
    flush(now);
  }
}

void Connection::flush(Instant now) {
  if (state_ == State::kClosed) {
    return;
  }
  send_data(now);
  receiver_.schedule_ack(now, options_, sender_.flight().round_trip.smoothed());
  if (receiver_.acks().is_due()) {
    send_ack(now);
  }
  if (sender_.take_room_event(options_)) {
    events_ |= kWritable;
  }
}

void Connection::send_data(Instant now) {
  if (sender_.is_idle() && !is_send_shut_) {
    return;
  }
  bool sent_new = false;
  bool is_refused = false;
  while (const auto transmission = sender_.next(now, options_, receiver_.sack_bytes(terms_))) {
    const bool is_copy = transmission->copy_of.has_value();
    Segment segment = make_segment(now, kAck);
    sender_.fill(*transmission, segment);
    if (!terms_.ecn) {
      segment.flags &= ~kCwr;
    } else if (!is_copy) {
      segment.ecn = Ecn::kCapable;
    }
    if (!transmit(segment)) {
      is_refused = true;
      break;
    }
    sender_.on_sent(now, *transmission);
    if (segment.payload_size() != 0) {
      ++totals_.data_segments_out;
      receiver_.acks().on_data_sent(now);
    }
    if (is_copy) {
      ++totals_.segments_resent;
      totals_.bytes_resent += segment.payload_size();
      output_.count(Incident::kRetransmit);
    } else {
      totals_.bytes_sent += segment.payload_size();
      sent_new = true;
    }
  }
  sender_.end_burst(now, sent_new, is_refused);
}

void Connection::send_ack(Instant now) {
  Segment ack = make_segment(now, kAck);
  transmit(ack);
}

// An old sequence number makes the peer answer.
void Connection::send_probe(Instant now) {
  Segment probe = make_segment(now, kAck);
  probe.sequence = sender_.outstanding().begin - 1;
  transmit(probe);
}

void Connection::send_reset(Instant now) {
  Segment reset = make_segment(now, kRst | kAck);
  transmit(reset);
}

}  // namespace simclock::tcp
