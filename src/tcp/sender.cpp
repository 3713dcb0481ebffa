// The sender's buffer, and its choice of the next segment.
#include "tcp/sender.h"

#include <bit>

namespace simclock::tcp {

void Sender::start(Instant now, const Terms& terms, const Segment& from_peer, Duration sample, bool had_losses) {
  agreed_size_ = terms.send_size;
  has_sack_ = terms.sack;
  peer_window_ = largest_peer_window_ = from_peer.window << (from_peer.has(kSyn) ? 0 : terms.send_scale);
  peer_window_from_ = from_peer.sequence;
  last_sent_at_ = now;
  flight_.window.note_use(outstanding(), 1, false);
  if (sample != Duration::zero()) {
    flight_.round_trip.add_sample(sample, outstanding());
    flight_.round_trip.add_to_minimum(sample);
  }
  if (had_losses) {
    flight_.window.set_size(1);
  }
  tune_capacity();
}

void Sender::discard() {
  buffer_.clear();
  batcher_ = Batcher();
  recovery_.reset();
  pacer_.reset();
  flight_.board = {};
  flight_.outstanding.begin = flight_.outstanding.end;
  is_finished_ = false;
  clear_alarm();
}

void Sender::limit_segments(uint32_t size) {
  agreed_size_ = size;
  if (flight_.board.cut_to(size)) {
    recovery().on_too_large();
  }
}

void Sender::limit_pace(uint64_t limit, uint32_t segments_sent) {
  if (!pacer_) {
    pacer_ = std::make_unique<Pacer>(segments_sent);
  }
  pacer_->limit = limit;
}

LossRecovery& Sender::recovery() {
  if (!recovery_) {
    recovery_ = std::make_unique<LossRecovery>(flight_, bool{has_sack_});
  }
  return *recovery_;
}

void Sender::prefetch_buffer() const {
  buffer_.prefetch_start();
  flight_.board.prefetch_ends();
  flight_.window.prefetch_algorithm();
  batcher_.prefetch_blocks();
}

Result<size_t> Sender::write(Instant now, Source& source, size_t size, const Options& options) {
  const bool has_room =
      memory_used() < capacity(options) && (options.unsent_low_water == 0 || unsent() < options.unsent_low_water);
  const uint32_t block_size = block_size_for(segment_size(), largest_peer_window_);
  const uint32_t count = std::min<size_t>(size, batcher_.room_in_block(block_size, has_room));
  if (count == 0) {
    wants_room_ = true;
    batcher_.on_full_buffer();
    return Errno{EAGAIN};
  }
  // Making room for the blocks that will follow saves copying this one.
  buffer_.reserve(std::max<size_t>(buffered() + count, std::min<size_t>(size, capacity(options))));
  for (const MutableByteView part : buffer_.parts(buffered(), count)) {
    if (!part.empty()) {
      TRY(source.copy_in(part));
    }
  }
  if (is_idle()) {
    flight_.window.restart_after_idle(now, now - last_sent_at_, flight_.round_trip.timeout());
  }
  buffer_.commit(count);
  batcher_.on_write(count, block_size, largest_peer_window_, count < size);
  return count;
}

bool Sender::is_writable(const Options& options) const {
  return memory_used() + memory_used() / 2 <= capacity(options) &&
         (options.unsent_low_water == 0 || 2 * unsent() < options.unsent_low_water);
}

bool Sender::take_room_event(const Options& options) {
  if (!wants_room_) {
    return false;
  }
  grow_if_cramped();
  wants_room_ = !is_writable(options);
  return !wants_room_;
}

void Sender::grow_if_cramped() {
  if (wants_room_ && in_flight() < flight_.window.size()) {
    tune_capacity();
  }
}

// Two windows of segments, each counted at the memory that Linux would spend on it.
void Sender::tune_capacity() {
  constexpr uint64_t kMaxCapacity = 4 << 20;
  const uint64_t per_segment = std::bit_ceil(agreed_size_ + 576U) + 256;
  const uint64_t wanted = 2 * per_segment * std::max(flight_.window.size(), CongestionWindow::kInitialSize);
  tuned_capacity_ = std::clamp<uint64_t>(wanted, tuned_capacity_, kMaxCapacity);
}

uint32_t Sender::segment_size() const {
  const uint32_t fits = largest_peer_window_ > kDefaultSegmentSize ? largest_peer_window_ / 2 : largest_peer_window_;
  return fits == 0 ? agreed_size_ : std::min<uint32_t>(fits, agreed_size_);
}

uint32_t Sender::window_left() const { return peer_window_ - std::min(outstanding().size(), peer_window_); }

std::optional<Sender::Transmission> Sender::next(Instant now, const Options& options, uint32_t option_bytes) {
  Scoreboard& board = flight_.board;
  if (exemption_ == Exemption::kTailProbe && !board.empty()) {
    const Range fresh = next_new(options, option_bytes);
    if (fresh.empty()) {
      return Transmission{board[board.end() - 1].range, board.end() - 1};
    }
    if (!waits_for_pacer(now)) {
      // A probe of new data is a whole batch, if the window has room for one.
      if (in_flight() < flight_.window.size()) {
        batcher_.hurry_one_batch();
        start_batch(now);
      }
      return Transmission{fresh};
    }
    exemption_ = Exemption::kNone;
  }
  if (in_flight() >= flight_.window.size()) {
    return std::nullopt;
  }
  const Range fresh = next_new(options, option_bytes);
  if (recovery_ && (fresh.empty() || !recovery_->prefers_new_data())) {
    if (const auto lost = board.next_to_resend()) {
      return waits_for_pacer(now) ? std::nullopt : std::optional(Transmission{board[*lost].range, lost});
    }
  }
  if (fresh.empty() || waits_for_pacer(now)) {
    return std::nullopt;
  }
  if (batcher_.is_between_batches() && exemption_ == Exemption::kNone && !start_batch(now)) {
    return std::nullopt;
  }
  return Transmission{fresh};
}

bool Sender::start_batch(Instant now) {
  const Instant busy_until = pacer_ ? std::max(last_sent_at_, pacer_->next_at()) : last_sent_at_;
  return batcher_.start_batch(now, {.flight = flight_,
                                    .pace = pace(),
                                    .segment_size = segment_size(),
                                    .free_segments = flight_.window.size() - in_flight(),
                                    .peer_window = peer_window_,
                                    .peer_window_left = window_left(),
                                    .is_finished = is_finished_,
                                    .may_wait = phase() < Phase::kRecovering && now - busy_until <= 1ms});
}

Range Sender::next_new(const Options& options, uint32_t option_bytes) const {
  if (!has_pending()) {
    return {};
  }
  const uint32_t full_size = std::min(segment_size(), agreed_size_ - option_bytes);
  uint32_t size = std::min(unsent(), full_size);
  // A batch that has begun is cut at the very edge of the window.
  if ((exemption_ == Exemption::kPersist || batcher_.is_batch_begun()) && window_left() != 0) {
    size = std::min(size, window_left());
  }
  const bool with_fin = is_finished_ && size == unsent();
  if (std::max(size, 1U) > window_left() || (size < full_size && !with_fin && holds_short_segment(options))) {
    return {};
  }
  return {outstanding().end, outstanding().end + size + with_fin};
}

// Nagle's rule in Minshall's form: only an unacknowledged short segment holds back the next.
bool Sender::holds_short_segment(const Options& options) const {
  if (is_pushed_ || exemption_ != Exemption::kNone) {
    return false;
  }
  const bool has_short_out = outstanding().begin < last_small_end_ && last_small_end_ <= outstanding().end;
  return options.cork || expects_more_ || (!options.no_delay && has_short_out);
}

void Sender::fill(const Transmission& transmission, Segment& segment) const {
  const uint32_t offset = transmission.range.begin - outstanding().begin;
  const uint32_t size = std::min(transmission.range.size(), buffered() - offset);
  segment.sequence = transmission.range.begin;
  if (size != 0) {
    const auto [first, second] = buffer_.parts(offset, size);
    segment.payload = first;
    segment.payload_rest = second;
  }
  const bool pushes = offset + size == buffered() || (!transmission.copy_of && batcher_.pushes_next(size));
  segment.flags |= size != 0 && pushes ? kPsh : 0;
  segment.flags |= size < transmission.range.size() ? kFin : 0;
  segment.flags |= recovery_ && recovery_->owes_reduction_notice() && !transmission.copy_of ? kCwr : 0;
}

void Sender::on_sent(Instant now, const Transmission& transmission) {
  last_sent_at_ = now;
  if (!transmission.copy_of) {
    on_sent_new(now, transmission.range);
  } else {
    if (pacer_) [[unlikely]] {
      pacer_->on_sent(now, transmission.range.size(), pace(), true);
    }
    flight_.board.mark_resent(*transmission.copy_of, now);
    recovery().on_resent(now, *transmission.copy_of);
    if (*transmission.copy_of == flight_.board.first() && alarm_ != Alarm::kSuspects && timeouts_ == 0) {
      set_alarm(Alarm::kRetransmit, now, paced(now, timeout_of_first()));
    }
  }
  if (exemption_ == Exemption::kTailProbe) {
    recovery().on_probe(transmission.copy_of.has_value());
  }
  exemption_ = Exemption::kNone;
}

void Sender::on_sent_new(Instant now, Range range) {
  has_sent_fin_ = range.size() > unsent();
  flight_.outstanding.end = range.end;
  const uint32_t size = range.size() - (has_sent_fin_ ? 1 : 0);
  const bool ends_batch = batcher_.on_sent(size);
  if (pacer_) [[unlikely]] {
    pacer_->on_sent(now, size, pace(), ends_batch);
  }
  flight_.board.add(now, range, ends_batch);
  if (ends_batch) {
    grow_if_cramped();
  }
  if (range.size() < segment_size()) {
    last_small_end_ = range.end;
  }
  is_pushed_ &= unsent() != 0;
  persist_backoff_ = 0;
  if (recovery_) {
    recovery_->on_sent_new();
  }
  if (flight_.board.size() == 1 || alarm_ == Alarm::kTailProbe) {
    await_ack(now, timeout_of_first());
  }
}

void Sender::end_burst(Instant now, bool sent_new, bool is_refused) {
  if (pacer_) [[unlikely]] {
    pacer_->end_burst();
  }
  CongestionWindow& window = flight_.window;
  const bool is_limit = batcher_.end_burst(is_refused) || (in_flight() >= window.size() && (sent_new || has_pending()));
  // Linux does not review the window for a segment that a timer has sent ahead of the pace.
  if ((sent_new && !(pacer_ && pacer_->is_ahead(now))) || is_limit) {
    window.note_use(outstanding(), flight_.board.size(), is_limit);
    const bool may_decay = phase() == Phase::kOpen && !wants_room_;
    window.decay_if_unused(now, flight_.board.size(), may_decay ? flight_.round_trip.timeout() : kForever);
  }
  if (alarm_ == Alarm::kNone && has_pending()) {
    // At so slow a pace a race with the pacer decides the batches, so here alone the steps of Linux's timers count.
    const Instant due = paced(now, now + flight_.round_trip.timeout());
    set_alarm(Alarm::kPersist, now, pacer_ && due - now == kMaxTimeout ? next_slow_step(due) : due);
  }
}

}  // namespace simclock::tcp
