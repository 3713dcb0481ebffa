#include "tcp/batcher.h"

#include <utility>

namespace simclock::tcp {
namespace {

// About a millisecond's worth, and more on a path so short that a burst does no harm.
uint32_t largest_batch(const Flight& flight, uint64_t pace, uint32_t segment_size) {
  const uint64_t by_nearness = kLargestBatchBytes >> std::min<int64_t>(flight.round_trip.minimum() / 512us, 63);
  const uint64_t bytes = std::min(pace / 1024 + by_nearness, kLargestBatchBytes);
  return std::clamp<uint64_t>(bytes / segment_size, 2, UINT8_MAX);
}

bool expects_ack_soon(Instant now, const Flight& flight) {
  const Scoreboard& board = flight.board;
  const Duration round_trip = flight.round_trip.smoothed();
  return !board.empty() && board[board.first()].sent_at + round_trip - now <= std::min<Duration>(round_trip / 2, 1ms);
}

}  // namespace

uint32_t block_size_for(uint32_t segment_size, uint32_t largest_peer_window) {
  return std::max(std::min<uint32_t>(kLargestBatchBytes, largest_peer_window / 2) / segment_size, 1U) * segment_size;
}

uint32_t Batcher::room_in_block(uint32_t block_size, bool may_add_block) const {
  if (first_ != 0 && last() < block_size) {
    return block_size - last();
  }
  return may_add_block ? block_size : 0;
}

void Batcher::on_write(uint32_t count, uint32_t block_size, uint32_t largest_peer_window, bool goes_on) {
  unpushed_ += count;
  const bool pushes = !goes_on || unpushed_ > largest_peer_window / 2;
  if (last() >= block_size) {
    if (!later_) {
      later_ = std::make_unique<std::deque<Block>>();
    }
    later_->emplace_back();
  }
  if (later_) {
    later_->back().size += count;
    later_->back().is_pushed = pushes;
  } else {
    first_ += count;
    is_first_pushed_ = pushes;
  }
  if (pushes) {
    unpushed_ = 0;
  } else {
    burst_ = later_ ? Burst::kNothing : Burst::kOneBatch;
  }
}

void Batcher::on_full_buffer() {
  if (std::exchange(unpushed_, 0) == 0) {
    return;
  }
  if (later_) {
    later_->back().is_pushed = true;
  } else {
    is_first_pushed_ = true;
  }
}

uint32_t Batcher::take_from_second(uint32_t most) {
  if (!later_) {
    return 0;
  }
  Block& second = later_->front();
  const uint32_t count = std::min<uint32_t>(most, second.size);
  second.size -= count;
  if (second.size == 0) {
    is_first_pushed_ |= second.is_pushed;
    later_->pop_front();
  }
  if (later_->empty()) {
    later_.reset();
  }
  return count;
}

bool Batcher::start_batch(Instant now, const Situation& situation) {
  if (burst_ == Burst::kNothing) {
    return false;
  }
  const uint32_t size = situation.segment_size;
  const uint32_t largest = largest_batch(situation.flight, situation.pace, size);
  const uint32_t most = std::min({situation.free_segments, std::max(situation.flight.window.size() / 2, 1U), largest});
  // A first block that is shorter than the batch may be is made up from the second, even if it then waits.
  if (const uint32_t wanted = std::min<uint32_t>(most * size, UINT16_MAX / size * size); wanted > first_) {
    first_ += take_from_second(wanted - first_);
  }
  if (burst_ == Burst::kOneBatch) {
    burst_ = Burst::kNothing;
  } else if (first_ > size && is_worth_waiting(now, situation, largest)) {
    return false;
  }
  batch_left_ = std::clamp((std::min<uint32_t>(first_, situation.peer_window_left) + size - 1) / size, 1U, most);
  return true;
}

bool Batcher::is_worth_waiting(Instant now, const Situation& situation, uint32_t largest) {
  const uint64_t size = situation.segment_size;
  const uint64_t window = std::min<uint64_t>(situation.flight.window.size() * size, situation.peer_window);
  const uint64_t room = std::min<uint64_t>(situation.free_segments * size, situation.peer_window_left);
  // No wait would make a longer batch of a block that cannot grow.
  const bool is_whole = later_ ? first_ <= room : situation.is_finished && first_ < room;
  if (!situation.may_wait || is_whole || room >= largest * size || room >= window / 3 ||
      !expects_ack_soon(now, situation.flight)) {
    return false;
  }
  awaits_wider_window_ = room < situation.peer_window_left && room <= first_;
  return true;
}

bool Batcher::on_sent(uint32_t size) {
  // Options shorten a segment, so one may span two blocks.
  while (later_ && size >= first_) {
    size -= first_;
    is_first_pushed_ = false;
    first_ = take_from_second(UINT16_MAX);
  }
  first_ -= size;
  batch_left_ -= batch_left_ != 0 ? 1 : 0;
  is_batch_begun_ = batch_left_ != 0;
  return !is_batch_begun_ || first_ == 0;
}

bool Batcher::end_burst(bool is_refused) {
  const bool awaited = awaits_wider_window_;
  awaits_wider_window_ = false;
  burst_ = Burst::kUsual;
  // On Linux the rest of the batch would wait in the interface's queue, and leave as soon as there is room.
  if (!is_refused) {
    is_batch_begun_ = false;
    batch_left_ = 0;
  }
  return awaited;
}

}  // namespace simclock::tcp
