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

  // Linux queues data in blocks, and a batch never waits for more than the rest of one.
  void on_write(uint32_t largest_peer_window, uint32_t segment_size, bool starts_block);
  // False if it is better to wait.
  bool start_batch(Instant now, const Situation& situation);
  void on_sent();
  // True if the burst ended to wait for a wider congestion window.
  bool end_burst();

  [[nodiscard]] bool is_between_batches() const { return batch_left_ == 0; }
  [[nodiscard]] bool next_ends_batch() const { return is_batch_begun_ && batch_left_ == 1; }

 private:
  uint8_t batch_left_ = 0;  // These three count segments.
  uint8_t block_size_ = 1;
  uint8_t block_left_ = 1;
  bool is_batch_begun_ : 1 = false;
  bool awaits_wider_window_ : 1 = false;
};

}  // namespace simclock::tcp
