#pragma once

#include <memory>
#include <optional>

#include "tcp/batcher.h"
#include "tcp/byte_ring.h"
#include "tcp/environment.h"
#include "tcp/flight.h"
#include "tcp/options.h"
#include "tcp/pacer.h"
#include "tcp/recovery.h"
#include "tcp/terms.h"
#include "tcp/timer_wheel.h"

namespace simclock::tcp {

// The sending half: it buffers the program's bytes, and decides what may go and what must go again.
class Sender {
 public:
  struct Transmission {
    Range range;
    std::optional<Scoreboard::Number> copy_of;
  };
  enum class TimerResult : uint8_t { kContinue, kTimedOut, kProbeWindow, kGiveUp };

  explicit Sender(Sequence first) {
    flight_.outstanding = {first, first};
    last_small_end_ = first;
  }

  // The handshake is over. `sample` is its round trip, or zero.
  void start(Instant now, const Terms& terms, const Segment& from_peer, Duration sample, bool had_losses);
  void use(Congestion congestion) { flight_.window.use(congestion); }
  void discard();
  // Larger ones that are out count as lost, though not to congestion.
  void limit_segments(uint32_t size);
  // After the first limit it goes on pacing, even when there is none again.
  void limit_pace(uint64_t limit, uint32_t segments_sent);

  // Takes up to one block of `size`, which is not zero.
  Result<size_t> write(Instant now, Source& source, size_t size, const Options& options);
  // Holds back a short last segment, as MSG_MORE does.
  void expect_more(bool more) { expects_more_ = more; }
  // Lets a short last segment go at once.
  void push() { is_pushed_ = unsent() != 0; }
  void finish() { is_finished_ = true; }
  [[nodiscard]] bool is_writable(const Options& options) const;
  void ask_for_room() { wants_room_ = true; }
  // True once, when room that was asked for has come.
  bool take_room_event(const Options& options);

  // A burst is next(), fill() and on_sent() for as long as the output has room, then end_burst().
  std::optional<Transmission> next(Instant now, const Options& options, uint32_t option_bytes);
  void fill(const Transmission& transmission, Segment& segment) const;
  void on_sent(Instant now, const Transmission& transmission);
  void end_burst(Instant now, bool sent_new, bool is_refused);

  // The segment acknowledges nothing that is unsent. `echoed_at` is when its echoed timestamp was made, or kNever.
  void on_ack(Instant now, const Segment& segment, Instant echoed_at, const Terms& terms);
  [[nodiscard]] Instant deadline() const { return deadline_; }
  [[nodiscard]] bool is_persisting() const { return alarm_ == Alarm::kPersist; }
  TimerResult on_timer(Instant now, const Options& options, bool is_orphan);
  // When a segment that pacing holds back may go.
  [[nodiscard]] Instant pacing_deadline() const { return pacer_ ? pacer_->deadline() : kNever; }
  void on_pacing_timer(Instant now) { pacer_->on_timer(now); }

  void prefetch_buffer() const;
  [[nodiscard]] const Flight& flight() const { return flight_; }
  [[nodiscard]] Range outstanding() const { return flight_.outstanding; }
  [[nodiscard]] uint32_t buffered() const { return buffer_.size(); }
  [[nodiscard]] uint32_t unsent() const { return buffered() - std::min(outstanding().size(), buffered()); }
  [[nodiscard]] bool is_idle() const { return buffer_.empty() && outstanding().empty(); }
  [[nodiscard]] bool is_fin_acknowledged() const { return has_sent_fin_ && outstanding().empty(); }
  [[nodiscard]] uint32_t capacity(const Options& options) const {
    return options.send_buffer != 0 ? options.send_buffer : tuned_capacity_;
  }
  [[nodiscard]] uint32_t segment_size() const;
  [[nodiscard]] uint64_t pace_limit() const { return pacer_ ? pacer_->limit : Pacer::kNoLimit; }
  [[nodiscard]] uint64_t pace() const { return std::min(flight_.pace(segment_size()), pace_limit()); }
  [[nodiscard]] uint32_t peer_window() const { return peer_window_; }
  [[nodiscard]] uint32_t largest_peer_window() const { return largest_peer_window_; }
  [[nodiscard]] Phase phase() const { return recovery_ ? recovery_->phase() : Phase::kOpen; }
  [[nodiscard]] uint32_t reordering() const {
    return recovery_ ? recovery_->reordering(segment_size()) : kDuplicateThreshold;
  }
  [[nodiscard]] Instant last_sent_at() const { return last_sent_at_; }
  [[nodiscard]] uint8_t timeouts() const { return timeouts_; }
  [[nodiscard]] uint8_t unanswered_probes() const { return unanswered_probes_; }

 private:
  enum class Alarm : uint8_t { kNone, kRetransmit, kTailProbe, kSuspects, kPersist };
  // Permission for one segment that the usual rules would hold back.
  enum class Exemption : uint8_t { kNone, kTailProbe, kPersist };

  [[nodiscard]] uint32_t in_flight() const { return recovery_ ? recovery_->in_flight() : flight_.board.in_flight(); }
  [[nodiscard]] uint32_t memory_used() const {
    constexpr uint32_t kBytesPerBlock = 832;  // What Linux charges beside the payload, until a batch has arrived.
    return buffer_.empty() ? 0 : buffered() + kBytesPerBlock * (batcher_.blocks() + flight_.board.batches());
  }
  [[nodiscard]] uint32_t window_left() const;
  [[nodiscard]] bool has_pending() const { return unsent() != 0 || (is_finished_ && !has_sent_fin_); }
  // Empty if nothing new may go.
  [[nodiscard]] Range next_new(const Options& options, uint32_t option_bytes) const;
  [[nodiscard]] bool waits_for_pacer(Instant now) { return pacer_ && pacer_->holds(now); }
  // A timer runs from when the next segment may go, but never for longer than the longest timeout.
  [[nodiscard]] Instant paced(Instant now, Instant due) const {
    return pacer_ ? std::min(due + (std::max(pacer_->next_at(), now) - now), now + kMaxTimeout) : due;
  }
  bool start_batch(Instant now);
  [[nodiscard]] bool holds_short_segment(const Options& options) const;
  void on_sent_new(Instant now, Range range);
  void grow_if_cramped();
  void tune_capacity();
  LossRecovery& recovery();

  bool update_peer_window(const Segment& segment, uint8_t scale);
  void apply_sacks(Instant now, const Segment& segment, AckReport& ack);
  void advance(Instant now, Sequence acknowledged, AckReport& ack);
  void note_delivery(Instant now, const SentSegment& segment, AckReport& ack);
  Duration measure(Instant now, const AckReport& ack);

  void set_alarm(Alarm alarm, Instant now, Instant due) {
    alarm_ = alarm;
    deadline_ = on_timer_wheel(now, due);
  }
  void clear_alarm() {
    alarm_ = Alarm::kNone;
    deadline_ = kNever;
  }
  void await_ack(Instant now, Instant timeout_at);
  void rearm_after_ack(Instant now, const AckReport& ack);
  [[nodiscard]] Instant timeout_of_first() const;
  TimerResult on_retransmit_timer(Instant now, const Options& options, bool is_orphan);
  TimerResult on_persist_timer(Instant now, const Options& options, bool is_orphan);

  Instant deadline_ = kNever;
  Instant last_sent_at_;
  ByteRing buffer_;  // Starts at the first unacknowledged byte.
  std::unique_ptr<LossRecovery> recovery_;
  std::unique_ptr<Pacer> pacer_;
  Batcher batcher_;
  uint32_t peer_window_ = 0;
  uint32_t largest_peer_window_ = 0;
  Sequence peer_window_from_;
  Sequence last_small_end_;
  uint32_t tuned_capacity_ = kDefaultSendBuffer;
  uint16_t agreed_size_ = kDefaultSegmentSize;
  uint8_t timeouts_ = 0;
  uint8_t persist_backoff_ = 0;
  uint8_t unanswered_probes_ = 0;
  Alarm alarm_ : 3 = Alarm::kNone;
  Exemption exemption_ : 2 = Exemption::kNone;
  bool has_sack_ : 1 = false;
  bool is_finished_ : 1 = false;
  bool has_sent_fin_ : 1 = false;
  bool expects_more_ : 1 = false;
  bool is_pushed_ : 1 = false;
  bool wants_room_ : 1 = false;
  Flight flight_;
  Instant stalled_since_ = kNever;  // Read only while timeouts_ or persist_backoff_ is not zero.
};

}  // namespace simclock::tcp
