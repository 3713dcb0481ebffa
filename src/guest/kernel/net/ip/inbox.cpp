#include "guest/kernel/net/ip/inbox.h"

#include <algorithm>

namespace simclock::kernel {

void Inbox::push(Instant due, ByteView packet) {
  const Header header{.due = due, .size = static_cast<uint32_t>(packet.size())};
  uint8_t* room = queue_.push(sizeof header + packet.size());
  std::memcpy(room, &header, sizeof header);
  std::memcpy(room + sizeof header, packet.data(), packet.size());
  if (due < next_due_) {
    find_next_step();
  }
}

void Inbox::set_paused(bool paused) {
  paused_ = paused;
  find_next_step();
}

void Inbox::lose_power() {
  queue_.pop(come_);
  in_work_ = come_ = 0;
  find_next_step();
}

void Inbox::keep() {
  come_ += bytes_at(come_);
  find_next_step();
}

void Inbox::begin_work(const Work& work) {
  auto header = load<Header>(queue_.front() + in_work_);
  header = {header.due, work.began, work.ends, header.size, work.core};
  std::memcpy(queue_.front() + in_work_, &header, sizeof header);
  in_work_ += sizeof header + header.size;
  come_ = std::max(come_, in_work_);
  find_next_step();
}

void Inbox::end_work() {
  const size_t bytes = bytes_at(0);
  queue_.pop(bytes);
  in_work_ -= bytes;
  come_ -= bytes;
  find_next_step();
}

void Inbox::find_next_step() {
  const size_t first_waiting = paused_ ? come_ : in_work_;
  next_due_ = first_waiting < queue_.size() ? at(first_waiting).due : kNever;
  next_step_ = paused_ ? Step::kKeep : Step::kBeginWork;
  if (!paused_ && in_work_ != 0 && at(0).work.ends <= next_due_) {
    next_due_ = at(0).work.ends;
    next_step_ = Step::kEndWork;
  }
}

size_t Inbox::peek(Instant limit, std::span<ByteView> packets) const {
  size_t count = 0;
  for (size_t offset = 0; offset < queue_.size() && count < packets.size() && at(offset).due < limit;
       offset += bytes_at(offset)) {
    packets[count++] = at(offset).packet;
  }
  return count;
}

}  // namespace simclock::kernel
