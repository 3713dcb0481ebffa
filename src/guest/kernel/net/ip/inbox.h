#pragma once

#include <optional>
#include <span>

#include "guest/kernel/core/mailbox.h"

namespace simclock::kernel {

// Packets on their way in, oldest first. Each is due at the NIC, is kept there for as long as the guest is paused, is
// then worked on by a core, and at last goes to the protocols. They stay in one queue throughout.
class Inbox {
 public:
  enum class Step : uint8_t { kKeep, kBeginWork, kEndWork };
  struct Work {
    Instant began;
    Instant ends;
    std::optional<uint8_t> core;  // The one that has been charged, if any has yet.
  };
  struct Entry {
    Instant due;
    Work work;
    ByteView packet;
  };

  void push(Instant due, ByteView packet);
  // At the end of a grant.
  void shed() { queue_.shed(); }
  void set_paused(bool paused);
  // Forgets those that have come.
  void lose_power();

  // When the next step is due, which is in the past after a pause.
  [[nodiscard]] Instant next_due() const { return next_due_; }
  [[nodiscard]] Step next_step() const { return next_step_; }
  // The packet that the step is for, which stays valid until that is done by one of the three that follow.
  [[nodiscard]] Entry next() const { return at(next_step_ == Step::kEndWork ? 0 : paused_ ? come_ : in_work_); }
  void keep();
  void begin_work(const Work& work);
  void end_work();

  // Fills `packets` with the first that are due before `limit`, and gives how many there were.
  size_t peek(Instant limit, std::span<ByteView> packets) const;

 private:
  struct Header {
    Instant due;
    Instant began;
    Instant ends;
    uint32_t size;
    std::optional<uint8_t> core;
  };

  [[nodiscard]] Entry at(size_t offset) const {
    const auto header = load<Header>(queue_.front() + offset);
    return {
        header.due, {header.began, header.ends, header.core}, {queue_.front() + offset + sizeof header, header.size}};
  }
  [[nodiscard]] size_t bytes_at(size_t offset) const { return sizeof(Header) + at(offset).packet.size(); }
  void find_next_step();

  Instant next_due_ = kNever;
  Step next_step_ = Step::kBeginWork;
  bool paused_ = false;
  // In bytes from the queue's front: the end of those in work, and of all that have come.
  size_t in_work_ = 0;
  size_t come_ = 0;
  ByteQueue queue_;
};

}  // namespace simclock::kernel
