#include "tcp/receiver.h"

#include <utility>

namespace simclock::tcp {
namespace {

uint32_t most_sack_blocks(const Terms& terms) { return terms.sack ? kMaxSackBlocks - (terms.timestamps ? 1 : 0) : 0; }

}  // namespace

void Receiver::start(Range offered, const Options& options, const Terms& terms) {
  next_ = acknowledged_ = offered.begin;
  window_end_ = offered.end;
  window_.start(offered.size(), options, terms);
}

void Receiver::discard() {
  buffer_.clear();
  first_record_ = 0;
  reassembly_.reset();
}

ReceiveWindow::Held Receiver::held() const {
  ReceiveWindow::Held held{unread(), unread() > 0 ? (unread() - 1) / window_.largest_record() + 1 : 0};
  if (reassembly_) {
    held.bytes += reassembly_->bytes();
    held.records += reassembly_->records();
  }
  return held;
}

Reassembly& Receiver::reassembly() {
  if (!reassembly_) {
    reassembly_ = std::make_unique<Reassembly>();
  }
  return *reassembly_;
}

bool Receiver::on_data(Instant now, const Segment& segment, const Terms& terms, Duration timeout) {
  // Rounding up to the scale can keep a window open for ever, so the buffer's size is the last line.
  const bool is_full = segment.sequence >= window_end_ || unread() > window_.buffer_size() + UINT16_MAX;
  if (has_fin_ || segment.end() <= next_ || (is_full && !segment.payload.empty())) {
    on_unusable(segment);
    return false;
  }
  const uint32_t before = unread();
  const bool is_early = segment.sequence > next_;
  uint32_t uncharged = 0;
  if (is_early) {
    // Linux grows the window before it charges the buffer for a segment that begins a record.
    const size_t records = reassembly().records();
    take_early(segment);
    uncharged = reassembly_->records() > records ? segment.payload.size() : 0;
  } else {
    take_in_order(segment);
    if (!segment.payload.empty()) {
      acks_.on_data(now, segment.payload.size(), segment.has(kPsh), terms.receive_size, timeout, last_offered());
      // Linux does this before it takes in what had waited behind a hole.
      window_.time_window(now, segment.sequence + segment.payload.size(), last_offered());
    }
  }
  if (has_holes()) {
    acks_.on_data_beside_holes(terms.sack);
  }
  ReceiveWindow::Held charged = held();
  if (uncharged > 0) {
    charged = {charged.bytes - uncharged, charged.records - 1};
  }
  // Without SACK, a changed window would keep the peer from seeing a duplicate.
  if ((terms.sack || !is_early) && window_.on_data(segment.payload.size(), charged)) {
    acks_.on_window_growth();
  }
  return unread() != before;
}

void Receiver::take_in_order(const Segment& segment) {
  const Sequence before = next_;
  if (segment.sequence < before) {
    reassembly().note_duplicate({segment.sequence, before});
  }
  const ByteView fresh = segment.payload.subspan(before - segment.sequence);
  if (!fresh.empty()) {
    buffer_.place(unread(), fresh);
  }
  next_ = segment.end();
  has_fin_ = segment.has(kFin);
  if (has_holes() && !has_fin_) {
    next_ = reassembly_->advance(next_);
    has_fin_ = reassembly_->fin && next_ == *reassembly_->fin + 1;
    if (!has_holes()) {
      acks_.demand();
    }
  }
  const Sequence end = next_ - (has_fin_ ? 1U : 0U);
  Sequence reached = std::min(before + fresh.size(), end);
  make_readable(reached - before);
  while (const auto start = reassembly_ ? reassembly_->take_record_before(end) : std::nullopt) {
    if (*start > reached) {
      make_readable(*start - std::exchange(reached, *start));
    }
  }
  make_readable(end - reached);
  if (has_fin_) {
    reassembly_.reset();
    acks_.owe();
  }
}

void Receiver::make_readable(uint32_t count) {
  const uint32_t joined = first_record_ + count;
  if (first_record_ == unread() && joined <= window_.largest_record()) {
    first_record_ = joined;
  }
  buffer_.commit(count);
}

void Receiver::take_early(const Segment& segment) {
  if (!segment.payload.empty()) {
    buffer_.place(unread() + (segment.sequence - next_), segment.payload);
  }
  Reassembly& early = reassembly();
  // Nothing follows a FIN, and a number in the middle of the stream must stand for a byte.
  if (early.fin && segment.end() > *early.fin + 1) {
    return;
  }
  early.add({segment.sequence, segment.end()}, window_.largest_record());
  if (segment.has(kFin)) {
    early.fin = segment.end() - 1;
  }
}

bool Receiver::must_report_before(const Segment& segment) const {
  return acks_.is_merging() && has_holes() && segment.sequence > next_ &&
         reassembly_->would_displace({segment.sequence, segment.end()});
}

void Receiver::on_unusable(const Segment& segment) {
  if (segment.end() != segment.sequence) {
    acks_.hurry(AckPolicy::kMostQuickAcks, last_offered());
    if (segment.sequence < next_) {
      reassembly().note_duplicate({segment.sequence, std::min(segment.end(), next_)});
    }
  }
  acks_.demand();
}

void Receiver::on_lack_of_memory() {
  lacks_memory_ = true;
  acks_.demand();
}

void Receiver::schedule_ack(Instant now, const Options& options, Duration round_trip) {
  if (!acks_.is_owed()) {
    return;
  }
  // While the window is closing, waiting for the program to read saves an update.
  const bool is_window_steady = available() >= last_offered() || unread() < options.receive_low_water;
  if (next_ - acknowledged_ > acks_.full_size() && is_window_steady) {
    acks_.demand();
  }
  acks_.decide(now, round_trip, window_.round_trip());
}

bool Receiver::has_enough(const Options& options) const {
  return unread() != 0 && (unread() >= options.receive_low_water || window_left() <= acks_.full_size());
}

Result<size_t> Receiver::peek(Sink& sink, size_t size, size_t offset) const {
  const uint32_t count = std::min(size, unread() - offset);
  for (uint32_t done = 0; done < count; done += ByteRing::kLongestStretch) {
    for (const ByteView part : buffer_.parts(offset + done, std::min(count - done, ByteRing::kLongestStretch))) {
      if (!part.empty()) {
        TRY(sink.copy_out(part));
      }
    }
  }
  return count;
}

void Receiver::consume(Instant now, uint32_t count, const Options& options) {
  buffer_.drop_front(count);
  // Linux reviews its buffer after each record, so the rest of a long read counts for the next round.
  const uint32_t rest = count - std::min<uint32_t>(count, first_record_);
  window_.on_read(now, count - rest, unread() + rest, options);
  window_.on_read(now, rest, unread(), options);
  first_record_ =
      count < first_record_ ? first_record_ - count : std::min<uint32_t>(unread(), window_.largest_record());
  if (buffer_.empty()) {
    acks_.on_drained();
    if (!has_holes()) {
      buffer_.clear();
    }
  }
  const bool has_doubled =
      !has_fin_ && 2 * window_left() <= window_.limit() && available() >= std::max(2 * window_left(), 1U);
  reopen_window();
  if (has_doubled || (acks_.is_owed() && next_ - acknowledged_ > acks_.full_size())) {
    acks_.demand();
  }
}

uint32_t Receiver::sack_bytes(const Terms& terms) const {
  return reassembly_ ? sack_option_bytes(std::min(reassembly_->block_count(), most_sack_blocks(terms))) : 0;
}

void Receiver::fill(Segment& segment, const Terms& terms, uint32_t option_room) const {
  const uint32_t unit = 1U << terms.receive_scale;
  // What was once offered is taken back only for lack of memory.
  const uint32_t window = lacks_memory_ ? 0 : std::max(available(), window_left());
  segment.acknowledgement = next_;
  segment.window = std::min<uint32_t>((window + unit - 1) >> terms.receive_scale, UINT16_MAX);
  if (reassembly_ && option_room > kSackHeaderBytes) {
    reassembly_->report(segment, std::min((option_room - kSackHeaderBytes) / kSackBlockBytes, most_sack_blocks(terms)));
  }
}

void Receiver::on_sent(const Segment& segment, const Terms& terms) {
  acknowledged_ = next_;
  if (window_.is_filling(held())) {
    acks_.on_buffer_half_full();
  }
  // The peer's acknowledgements may lie anywhere in a window that was taken back.
  window_end_ = lacks_memory_ ? window_end_ : next_ + (segment.window << terms.receive_scale);
  if (reassembly_) {
    if (segment.sack_count == 0 && sack_bytes(terms) != 0) {
      return;  // A full segment had no room for the blocks, so they are still owed.
    }
    reassembly_->on_reported();
    if (!has_holes()) {
      reassembly_.reset();
    }
  }
  acks_.on_ack_sent();
}

}  // namespace simclock::tcp
