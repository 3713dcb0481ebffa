#pragma once

#include <cstdint>

#include "tcp/options.h"
#include "tcp/round_trip.h"
#include "tcp/terms.h"

namespace simclock::tcp {

// How much the peer may send: a share of the buffer, which grows to suit what the program reads in a round trip.
class ReceiveWindow {
 public:
  // All that the buffer holds.
  struct Held {
    uint32_t bytes = 0;
    uint32_t records = 0;
  };

  // The scale to offer, and the window to put in a SYN.
  static uint8_t scale_for(const Options& options);
  static uint16_t initial_size(const Options& options, uint32_t segment_size);

  void start(uint32_t offered, const Options& options, const Terms& terms);
  void on_established(Instant now) { round_start_ = now; }
  void apply(const Options& options);
  // True if the window has opened further.
  bool on_data(uint32_t size, Held held);
  // Only the first segment to echo a timestamp tells the round trip.
  void add_round_trip(Duration sample, uint32_t echo);
  // A segment that is not full tells nothing.
  void note_echo(uint32_t echo) { last_echo_ = echo; }
  // After data in order. `offered` is the window that the peer was last told.
  void time_window(Instant now, Sequence next, uint32_t offered);
  void on_read(Instant now, uint32_t count, uint32_t unread, const Options& options);

  // What there is room for, in whole units of the scale. It stays zero until it is worth a segment. With no scale
  // it is whole segments, or stays at what was last `offered` if that is near.
  [[nodiscard]] uint32_t available(Held held, uint32_t full_size, uint32_t offered) const;
  [[nodiscard]] bool is_filling(Held held) const { return free_beside(held) < limit_ / 2; }
  // Linux joins segments into records of up to this many bytes.
  [[nodiscard]] uint16_t largest_record() const;
  [[nodiscard]] uint32_t buffer_size() const { return buffer_size_; }
  [[nodiscard]] uint32_t limit() const { return limit_; }
  [[nodiscard]] uint32_t ramp() const { return ramp_; }
  [[nodiscard]] uint32_t most_read() const { return most_read_; }
  [[nodiscard]] Duration round_trip() const { return round_trip_; }

 private:
  // How much of a buffer is payload, in 256ths.
  [[nodiscard]] uint64_t payload_share() const;
  [[nodiscard]] uint32_t free_beside(Held held) const;
  void make_room_for(uint64_t payload, const Options& options);

  uint32_t buffer_size_ = kDefaultReceiveBuffer;
  uint32_t capacity_ = 0;  // The payload that the buffer holds.
  uint32_t limit_ = 0;
  uint32_t ramp_ = 0;  // Opens gradually, so that a connection gets only what it shows a need for.
  Microseconds round_trip_{};
  uint32_t read_this_round_ = 0;
  Instant round_start_;
  Instant timed_since_ = kNever;
  Sequence timed_end_;
  uint32_t most_read_ = 0;
  uint32_t last_echo_ = 0;
  uint16_t segment_size_ = kDefaultSegmentSize;
  uint8_t scale_ = 0;
  bool is_below_two_segments_ = false;  // The first window was.
};

}  // namespace simclock::tcp
