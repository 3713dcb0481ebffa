#pragma once

#include <memory>
#include <utility>

#include "tcp/ack_policy.h"
#include "tcp/byte_ring.h"
#include "tcp/environment.h"
#include "tcp/reassembly.h"
#include "tcp/receive_window.h"

namespace simclock::tcp {

// The receiving half: it puts the peer's bytes in order, holds them for the program, and says what to acknowledge.
class Receiver {
 public:
  // The peer's SYN has come. `offered` is the window of ours.
  void start(Range offered, const Options& options, const Terms& terms);
  void discard();

  [[nodiscard]] bool is_acceptable(const Segment& segment) const {
    return segment.end() >= acknowledged_ && segment.sequence <= next_ + window_left();
  }
  // Takes an acceptable segment's payload and FIN. True if there are new bytes to read.
  bool on_data(Instant now, const Segment& segment, const Terms& terms, Duration timeout);
  // Whether taking it would push a SACK block that the peer has not been told of too far down the list.
  [[nodiscard]] bool must_report_before(const Segment& segment) const;
  // Answers a segment that brought nothing usable.
  void on_unusable(const Segment& segment);
  // Answers refused data with a closed window, or the peer would take the silence for a dead path and give up.
  void on_lack_of_memory();
  // Undoes that, and tells the peer, which may be sending nothing but probes.
  void reopen_window() {
    if (std::exchange(lacks_memory_, false)) [[unlikely]] {
      acks_.demand();
    }
  }
  // After a segment, and after whatever was sent in answer: decides when the acknowledgement goes.
  void schedule_ack(Instant now, const Options& options, Duration round_trip);

  Result<size_t> peek(Sink& sink, size_t size, size_t offset) const;
  void consume(Instant now, uint32_t count, const Options& options);

  // Sets the acknowledgement, the window, and as many SACK blocks as `option_room` bytes hold.
  void fill(Segment& segment, const Terms& terms, uint32_t option_room) const;
  void on_sent(const Segment& segment, const Terms& terms);
  [[nodiscard]] uint32_t sack_bytes(const Terms& terms) const;

  [[nodiscard]] Sequence next() const { return next_; }
  [[nodiscard]] Sequence acknowledged() const { return acknowledged_; }
  [[nodiscard]] uint32_t unread() const { return buffer_.size(); }
  [[nodiscard]] bool has_fin() const { return has_fin_; }
  [[nodiscard]] bool has_enough(const Options& options) const;
  [[nodiscard]] uint32_t window_left() const { return window_end_ > next_ ? window_end_ - next_ : 0; }
  [[nodiscard]] uint32_t last_offered() const { return window_end_ - acknowledged_; }
  AckPolicy& acks() { return acks_; }
  [[nodiscard]] const AckPolicy& acks() const { return acks_; }
  ReceiveWindow& window() { return window_; }
  [[nodiscard]] const ReceiveWindow& window() const { return window_; }

 private:
  [[nodiscard]] uint32_t available() const { return window_.available(held(), acks_.full_size(), last_offered()); }
  [[nodiscard]] ReceiveWindow::Held held() const;
  [[nodiscard]] bool has_holes() const { return reassembly_ && reassembly_->has_holes(); }
  Reassembly& reassembly();
  void take_in_order(const Segment& segment);
  void take_early(const Segment& segment);
  void make_readable(uint32_t count);

  ByteRing buffer_;  // Unread bytes, and beyond them those that came early.
  std::unique_ptr<Reassembly> reassembly_;
  Sequence next_;
  Sequence acknowledged_;
  Sequence window_end_;
  bool has_fin_ = false;
  bool lacks_memory_ = false;  // Until the program reads, or a segment finds memory.
  uint16_t first_record_ = 0;  // How many of the unread bytes Linux would hold in it.
  AckPolicy acks_;
  ReceiveWindow window_;
};

}  // namespace simclock::tcp
