#pragma once

#include <cstdint>

#include "tcp/flight.h"

namespace simclock::tcp {

// Linux hands its NIC several segments at once, and waits for room for a good batch when an acknowledgement is near.
// That decides which packets meet a full queue, and so which flows of an incast time out.
class Batcher {
 public:
  struct Situation {
    const Flight& flight;
    uint32_t segment_size;
    uint32_t free_segments;  // In the congestion window.
    uint32_t peer_window;
    uint32_t peer_window_left;
    uint32_t unsent;
    bool is_finished;
    bool may_wait;
  };

  // Linux queues data in blocks. A write fills the last block even if the buffer is full, and a batch never waits for
  // more than the rest of an earlier one. Returns how many bytes to take now.
  uint32_t room_in_block(uint32_t unsent, uint32_t segment_size, uint32_t largest_peer_window, bool may_add_block);
  // A write has filled the first block, which then does not wait.
  void on_write(uint32_t unsent, uint32_t segment_size) { is_urgent_ = unsent == block_left_ * segment_size; }
  // False if it is better to wait.
  bool start_batch(Instant now, const Situation& situation);
  void on_sent();
  // True if the burst ended to wait for a wider congestion window.
  bool end_burst();

  // What Linux charges the send buffer for the batches in flight and the next, beside their payload.
  [[nodiscard]] uint32_t overhead(uint32_t segments_in_flight) const {
    return kBytesPerBatch * (1 + segments_in_flight / batch_size_);
  }
  [[nodiscard]] bool is_between_batches() const { return batch_left_ == 0; }
  [[nodiscard]] bool next_ends_batch() const { return is_batch_begun_ && batch_left_ == 1; }

 private:
  static constexpr uint32_t kBytesPerBatch = 896;

  uint8_t batch_size_ = 2;  // These four count segments.
  uint8_t batch_left_ = 0;
  uint8_t block_size_ = 1;
  uint8_t block_left_ = 1;
  bool is_urgent_ : 1 = false;
  bool is_batch_begun_ : 1 = false;
  bool awaits_wider_window_ : 1 = false;
};

}  // namespace simclock::tcp
