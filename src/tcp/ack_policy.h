#pragma once

#include <cstdint>

#include "tcp/round_trip.h"
#include "tcp/segment.h"

namespace simclock::tcp {

// When to acknowledge. As on Linux: at once at the start and after trouble, otherwise every second full segment or
// after a delay; and in a dialogue, always after a delay, since the answer is likely to carry the acknowledgement.
class AckPolicy {
 public:
  static constexpr uint8_t kMostQuickAcks = 16;

  // Here and below, `window` is the one that was last offered.
  void on_data(Instant now, uint32_t size, bool is_pushed, uint32_t largest_size, Duration timeout, uint32_t window);
  // Data has come, and a hole is left. After the first few such segments, one acknowledgement may stand for several.
  void on_data_beside_holes(bool may_merge);
  void on_data_sent(Instant now);
  void on_ack_sent();
  // As on Linux, this makes their number odd. So the first 16 are not used up while the window is opening.
  void on_window_growth() { quick_acks_ |= 1; }
  void on_buffer_half_full() { quick_acks_ = 0; }
  // The program has read everything that has come.
  void on_drained();
  void on_timer(Duration timeout);

  // Owes an acknowledgement, which decide() will schedule.
  void owe() { is_owed_ = true; }
  void waive() { is_owed_ = is_due_ = has_new_duplicate_ = false; }
  void demand() { is_owed_ = is_due_ = true; }
  // Owes one, and waits as long as it may for data to carry it.
  void put_off(Instant now);
  // Acknowledges the next few segments at once.
  void hurry(uint8_t segments, uint32_t window);
  void set_dialogue(bool is_dialogue) { is_dialogue_ = is_dialogue; }
  // After a segment: makes what is owed due, or sets the timer.
  // `receivers_round_trip` is the estimate from arriving data, or zero.
  void decide(Instant now, Duration round_trip, Duration receivers_round_trip);

  [[nodiscard]] bool is_owed() const { return is_owed_; }
  [[nodiscard]] bool is_due() const { return is_due_; }
  [[nodiscard]] bool is_merging() const { return merged_ != 0; }
  [[nodiscard]] bool is_dialogue() const { return is_dialogue_; }
  [[nodiscard]] uint8_t quick_acks() const { return quick_acks_; }
  [[nodiscard]] Instant deadline() const { return deadline_; }
  [[nodiscard]] Instant last_data_at() const { return last_data_at_; }
  [[nodiscard]] Duration delay() const { return delay_; }
  // A guess at the size of the peer's full segments.
  [[nodiscard]] uint32_t full_size() const { return full_size_; }

 private:
  void measure_size(uint32_t size, bool is_pushed, uint32_t largest_size);
  void allow_quick_acks(uint8_t most, uint32_t window);

  Instant deadline_ = kNever;
  Instant last_data_at_;
  Microseconds delay_{};  // Zero until data has come.
  uint16_t full_size_ = kDefaultSegmentSize;
  uint16_t previous_size_ = 0;
  uint8_t quick_acks_ = 0;
  uint8_t duplicates_ = 0;  // Those that were sent only because they were among the first few.
  uint8_t merged_ = 0;
  uint8_t pushes_ = 0;  // Since the last acknowledgement, counting up to two.
  bool is_owed_ = false;
  bool is_due_ = false;
  bool has_new_duplicate_ = false;
  bool is_dialogue_ = false;
};

}  // namespace simclock::tcp
