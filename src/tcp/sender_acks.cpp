// What the sender learns from an acknowledgement.
#include <boost/container/static_vector.hpp>
#include <utility>

#include "tcp/sender.h"

namespace simclock::tcp {
namespace {

// RFC 2883: a first block that lies below the acknowledgement, or inside the second, reports a duplicate.
bool starts_with_duplicate(const Segment& segment) {
  const Range first = segment.sacks[0];
  return first.begin < segment.acknowledgement || (segment.sack_count > 1 && segment.sacks[1].contains(first));
}

}  // namespace

void Sender::on_ack(Instant now, const Segment& segment, Instant echoed_at, const Terms& terms) {
  const bool is_current = segment.acknowledgement >= outstanding().begin;
  const bool window_changed = is_current && update_peer_window(segment, terms.send_scale);
  unanswered_probes_ = 0;
  if (outstanding().empty() && segment.sack_count == 0) {
    if (alarm_ == Alarm::kPersist && window_changed && window_left() >= std::min(unsent(), segment_size())) {
      clear_alarm();
    }
    return;
  }

  const uint64_t pace = std::max<uint64_t>(this->pace(), 1);
  AckReport ack{.advanced = segment.acknowledgement > outstanding().begin, .echoed_at = echoed_at};
  ack.acknowledged_from = outstanding().begin;
  ack.is_duplicate = is_current && !ack.advanced && !window_changed && segment.payload.empty();
  ack.marked = terms.ecn && is_current && segment.has(kEce);
  if (segment.sack_count != 0 || ack.marked || (ack.is_duplicate && !has_sack_)) {
    recovery();
  }
  if (ack.advanced) {
    advance(now, segment.acknowledgement, ack);
  }
  if (segment.sack_count != 0 && has_sack_) {
    apply_sacks(now, segment, ack);
  }

  const Feedback feedback{now,  outstanding(),      ack.delivered,    ack.marked, measure(now, ack),
                          pace, flight_.round_trip, pacer_ != nullptr};
  flight_.window.on_feedback(feedback);
  if (recovery_) {
    ack.can_send_new = unsent() != 0 && window_left() != 0;
    recovery_->on_ack(now, ack, segment_size());
  }
  // Where the path reorders, most segments are first reported in a SACK, and they count too.
  const bool grows = ack.advanced || (ack.sacked && reordering() > kDuplicateThreshold);
  if (grows && !(recovery_ && recovery_->is_reducing())) {
    flight_.window.grow(feedback);
  }
  rearm_after_ack(now, ack);
}

bool Sender::update_peer_window(const Segment& segment, uint8_t scale) {
  const uint32_t window = segment.window << scale;
  const bool is_newer = segment.acknowledgement > outstanding().begin || segment.sequence > peer_window_from_ ||
                        (segment.sequence == peer_window_from_ && (window > peer_window_ || window == 0));
  if (!is_newer) {
    return false;
  }
  peer_window_from_ = segment.sequence;
  largest_peer_window_ = std::max(largest_peer_window_, window);
  return std::exchange(peer_window_, window) != window;
}

void Sender::advance(Instant now, Sequence acknowledged, AckReport& ack) {
  buffer_.drop_front(std::min(acknowledged - outstanding().begin, buffered()));
  if (buffer_.empty()) {
    buffer_.clear();
  }
  flight_.outstanding.begin = acknowledged;
  flight_.board.acknowledge(acknowledged, [&](const SentSegment& sent) {
    ack.covers_copy |= sent.ever_resent;
    // If the echo is older than the copy, the original arrived, and the copy has overtaken nothing.
    if (sent.ever_resent && ack.echoed_at < to_timestamp_tick(sent.sent_at)) {
      ++ack.delivered;
    } else {
      note_delivery(now, sent, ack);
    }
  });
  if (ack.covers_copy) {
    // What waited behind the hole says nothing about the path.
    ack.oldest_sent_at = ack.newest_sent_at = kNever;
  }
  timeouts_ = 0;
}

void Sender::apply_sacks(Instant now, const Segment& segment, AckReport& ack) {
  std::span<const Range> blocks(segment.sacks.data(), segment.sack_count);
  if (starts_with_duplicate(segment)) {
    ack.duplicate_block = blocks.front();
    // A needless copy has left the network too.
    ack.delivered += (std::min(ack.duplicate_block.size(), largest_peer_window_) + segment_size() - 1) / segment_size();
    blocks = blocks.subspan(1);
  }
  // The newest block comes first, and taking it first would look like reordering.
  boost::container::static_vector<Range, kMaxSackBlocks> in_order;
  for (const Range block : blocks) {
    if (block.begin < block.end && outstanding().contains(block)) {
      in_order.insert(std::ranges::upper_bound(in_order, block.begin, {}, &Range::begin), block);
    }
  }
  for (const Range block : in_order) {
    flight_.board.sack(block, [&](const SentSegment& sent) {
      ack.sacked = true;
      note_delivery(now, sent, ack);
    });
  }
}

void Sender::note_delivery(Instant now, const SentSegment& segment, AckReport& ack) {
  ++ack.delivered;
  if (!segment.ever_resent) {
    ack.oldest_sent_at = std::min(ack.oldest_sent_at, segment.sent_at);
    ack.newest_sent_at = segment.sent_at;
  }
  if (recovery_) {
    recovery_->on_delivered(now, segment, ack);
  }
}

// The timeout must cover the peer's delay in acknowledging, so it learns from the oldest segment. Congestion control
// wants the path alone, and gets the newest.
Duration Sender::measure(Instant now, const AckReport& ack) {
  RoundTrip& round_trip = flight_.round_trip;
  if (ack.oldest_sent_at != kNever) {
    const Duration sample = microseconds_between(ack.newest_sent_at, now);
    round_trip.add_sample(microseconds_between(ack.oldest_sent_at, now), outstanding());
    // Linux dates a segment by when it was due. If that is still to come, it takes the path for one tick long, and so
    // sends large batches.
    round_trip.add_to_minimum(pacer_ && pacer_->is_ahead(now) ? std::min<Duration>(sample, 1ms) : sample);
    return sample;
  }
  if (ack.covers_copy && ack.echoed_at != kNever) {
    const Duration sample = std::max<Duration>(to_timestamp_tick(now - ack.echoed_at), 1ms);
    round_trip.add_sample(sample, outstanding());
    round_trip.add_to_minimum(sample);
    return sample;
  }
  return {};
}

}  // namespace simclock::tcp
