#pragma once

#include <linux/io_uring.h>

#include <forward_list>
#include <memory>
#include <optional>

#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

class Pin;
class Ring;
class RingWork;
struct Operation;

// One submission, until it completes. It is like a system call that waits with no thread: it keeps a call's state and
// its reasons to wake, and borrows a thread of its process for each attempt.
class RingRequest final : private Timer, private WaitTaker {
 public:
  RingRequest(Ring& its_ring, Thread& submitter, uint64_t its_id, const io_uring_sqe& its_entry);

  // The program may reuse what its submission points at. This copies that, and gives the address at which each attempt
  // will find it.
  Result<uint64_t> keep(ByteView bytes);
  Result<uint64_t> keep(uint64_t address, size_t size);

  SyscallResult attempt(Thread& thread);
  // Has it attempted again soon.
  void make_ready();
  // The disk has it.
  [[nodiscard]] bool is_past_cancelling() const { return is_uninterruptible_; }
  // Whether one of Linux's own threads would complete it.
  [[nodiscard]] bool would_take_worker() const;
  // The bytes that it has moved, if there are any.
  [[nodiscard]] int64_t result_if_cancelled() const;
  // If it has had its effect and only waits for the disk's answer, it goes on with no process, and gives true.
  bool outlives_process();
  [[nodiscard]] bool has_flag(uint8_t flag) const { return (entry.flags & flag) != 0; }

  Ring& ring;
  RingWork* work;     // Null once its process has gone.
  const uint64_t id;  // In order of submission.
  io_uring_sqe entry;
  const Operation* operation = nullptr;
  Errno refusal{0};  // Why its submission was wrong.
  std::shared_ptr<File> file;
  std::shared_ptr<File> opened_file;  // On its way to the registered files.

  uint64_t wanted_bytes = 0;  // To move fewer breaks its chain.
  uint32_t completion_flags = 0;
  uint64_t header_address = 0;  // The program's own msghdr.
  // The provided buffer that it has begun to fill.
  std::optional<io_uring_buf> own_buffer;
  std::shared_ptr<const Pin> registered_buffer;
  // Of a timeout.
  Duration span{};  // Once it has begun, the reading of its clock.
  uint64_t completions_awaited = 0;

  std::unique_ptr<RingRequest> next;  // In its chain.
  uint64_t timeout_id = 0;            // The linked timeout that watches it.
  uint64_t watched_id = 0;            // If it is one of those.

 private:
  struct Wait final : Waiter {
    Wait(RingRequest& owner, Events awaited) : request(owner), events(awaited) {}
    void on_events(Events happened) override;
    RingRequest& request;
    Events events;
  };

  void take_wait(WaitQueue& queue, Events events) override;
  void on_expiry() override;
  void on_retime(const DeadlineMover& moved) override { call_.retime(moved); }
  SyscallResult call_operation(Thread& thread);

  Kernel& kernel_;
  int submitter_tid_;
  bool is_ready_ = false;
  bool is_uninterruptible_ = false;
  std::shared_ptr<HoldOnProcess> hold_;
  Bytes kept_;
  CallState call_;
  std::forward_list<Wait> waits_;  // They go before the files do.
};

}  // namespace simclock::kernel
