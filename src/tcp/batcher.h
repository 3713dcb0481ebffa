#pragma once

#include <cstdint>
#include <deque>
#include <memory>

#include "tcp/flight.h"

namespace simclock::tcp {

// Linux hands its NIC several segments at once, and waits for room for a good batch when an acknowledgement is near.
// That decides which packets meet a full queue, and so which flows of an incast time out.
//
// It queues unsent data in blocks, and a batch is cut from the first one. So this keeps the sizes of those blocks.
class Batcher {
 public:
  struct Situation {
    const Flight& flight;
    uint64_t pace;
    uint32_t segment_size;
    uint32_t free_segments;  // In the congestion window.
    uint32_t peer_window;
    uint32_t peer_window_left;
    bool is_finished;
    bool may_wait;
  };

  // How many bytes a write may add now. It fills the last block even if the buffer is full.
  [[nodiscard]] uint32_t room_in_block(uint32_t block_size, bool may_add_block) const;
  // `goes_on` if the same write has more to add.
  void on_write(uint32_t count, uint32_t block_size, uint32_t largest_peer_window, bool goes_on);
  void on_full_buffer();
  // The next burst is one batch, which does not wait.
  void hurry_one_batch() { burst_ = Burst::kOneBatch; }
  // False if it is better to wait.
  bool start_batch(Instant now, const Situation& situation);
  // Of new data. True if the segment ends its batch.
  bool on_sent(uint32_t size);
  // True if the burst ended to wait for a wider congestion window.
  bool end_burst(bool is_refused);

  void prefetch_blocks() const {
    if (later_) {
      prefetch(*later_);
    }
  }
  [[nodiscard]] uint32_t blocks() const { return (first_ != 0 ? 1 : 0) + (later_ ? later_->size() : 0); }
  [[nodiscard]] bool is_between_batches() const { return batch_left_ == 0; }
  [[nodiscard]] bool is_batch_begun() const { return is_batch_begun_; }
  // The last segment of a batch of several is pushed, and so is that of a block at which a write has paused.
  [[nodiscard]] bool pushes_next(uint32_t size) const {
    return (is_batch_begun_ && batch_left_ == 1) || (is_first_pushed_ && size >= first_);
  }

 private:
  // In the middle of a write, a burst is one batch that does not wait, or nothing.
  enum class Burst : uint8_t { kUsual, kOneBatch, kNothing };
  struct Block {
    uint16_t size = 0;
    bool is_pushed = false;
  };

  [[nodiscard]] uint32_t last() const { return later_ ? later_->back().size : first_; }
  uint32_t take_from_second(uint32_t most);
  bool is_worth_waiting(Instant now, const Situation& situation, uint32_t largest);

  std::unique_ptr<std::deque<Block>> later_;  // Null unless there are several blocks.
  uint32_t unpushed_ = 0;                     // Bytes of the present write since it last sent all that it could.
  uint16_t first_ = 0;
  uint8_t batch_left_ = 0;  // In segments.
  Burst burst_ : 2 = Burst::kUsual;
  bool is_first_pushed_ : 1 = false;
  bool is_batch_begun_ : 1 = false;
  bool awaits_wider_window_ : 1 = false;
};

// The bytes that a full block holds.
uint32_t block_size_for(uint32_t segment_size, uint32_t largest_peer_window);

}  // namespace simclock::tcp
