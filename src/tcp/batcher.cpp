#include "tcp/batcher.h"

namespace simclock::tcp {
namespace {

constexpr uint64_t kMostBytes = 65200;

// About a millisecond's worth at a little over the present rate, and more on a path so short that a burst does no harm.
uint32_t largest_batch(const Flight& flight, uint32_t segment_size) {
  const CongestionWindow& window = flight.window;
  const uint64_t percent = window.size() < window.threshold() / 2 ? 200 : 120;
  const uint64_t round_trip_us = std::max<int64_t>(flight.round_trip.smoothed() / 1us, 1);
  const uint64_t bytes_per_second = 10'000 * percent * window.size() * segment_size / round_trip_us;
  const uint64_t by_nearness = kMostBytes >> std::min<int64_t>(flight.round_trip.minimum() / 512us, 63);
  return std::clamp<uint64_t>(std::min(bytes_per_second / 1024 + by_nearness, kMostBytes) / segment_size, 2, UINT8_MAX);
}

bool expects_ack_soon(Instant now, const Flight& flight) {
  const Scoreboard& board = flight.board;
  const Duration round_trip = flight.round_trip.smoothed();
  return !board.empty() && board[board.first()].sent_at + round_trip - now <= std::min<Duration>(round_trip / 2, 1ms);
}

}  // namespace

uint32_t Batcher::room_in_block(uint32_t unsent, uint32_t segment_size, uint32_t largest_peer_window,
                                bool may_add_block) {
  block_size_ =
      std::clamp<uint32_t>(std::min<uint32_t>(kMostBytes, largest_peer_window / 2) / segment_size, 1, UINT8_MAX);
  const uint32_t block_bytes = block_size_ * segment_size;
  if (unsent <= block_left_ * segment_size) {
    block_left_ = std::max(block_left_, block_size_);
  }
  const uint32_t first_bytes = block_left_ * segment_size;
  const uint32_t in_last = unsent < first_bytes ? unsent : (unsent - first_bytes) % block_bytes;
  if (in_last == 0) {
    return may_add_block ? block_bytes : 0;
  }
  return (unsent < first_bytes ? first_bytes : block_bytes) - in_last;
}

bool Batcher::start_batch(Instant now, const Situation& situation) {
  const uint64_t size = situation.segment_size;
  const uint32_t window = situation.flight.window.size();
  const uint32_t largest = largest_batch(situation.flight, size);
  const uint64_t room = std::min<uint64_t>(situation.free_segments * size, situation.peer_window_left);
  const bool ends_block = (block_left_ * size <= room && block_left_ * size < situation.unsent) ||
                          (situation.is_finished && situation.unsent < room);
  const bool is_small = room < largest * size && room < std::min<uint64_t>(window * size, situation.peer_window) / 3;
  if (situation.may_wait && !is_urgent_ && is_small && !ends_block && expects_ack_soon(now, situation.flight)) {
    awaits_wider_window_ = room < situation.peer_window_left && room <= situation.unsent;
    return false;
  }
  batch_left_ = std::min({situation.free_segments, std::max(window / 2, 1U), largest});
  batch_size_ = std::max<uint8_t>(batch_left_, 2);
  is_urgent_ = false;
  return true;
}

void Batcher::on_sent() {
  batch_left_ -= batch_left_ != 0 ? 1 : 0;
  is_batch_begun_ = batch_left_ != 0;
  block_left_ = block_left_ > 1 ? block_left_ - 1 : block_size_;
}

bool Batcher::end_burst() {
  const bool awaited = awaits_wider_window_;
  awaits_wider_window_ = is_batch_begun_ = is_urgent_ = false;
  batch_left_ = 0;
  return awaited;
}

}  // namespace simclock::tcp
