#include "guest/kernel/uring/request.h"

#include "guest/kernel/files/calls/disk_wait.h"
#include "guest/kernel/files/descriptor_table.h"
#include "guest/kernel/uring/operations.h"
#include "guest/kernel/uring/ring.h"
#include "guest/kernel/uring/ring_work.h"

namespace simclock::kernel {

RingRequest::RingRequest(Ring& its_ring, Thread& submitter, uint64_t its_id, const io_uring_sqe& its_entry)
    : Timer(submitter.kernel().timers()),
      ring(its_ring),
      work(&RingWork::of(submitter.process())),
      id(its_id),
      entry(its_entry),
      kernel_(submitter.kernel()),
      submitter_tid_(submitter.tid()) {}

Result<uint64_t> RingRequest::keep(ByteView bytes) {
  const size_t start = kept_.size();
  if (start + bytes.size() > RingWork::kStageBytes) {
    return Errno{EINVAL};
  }
  append(kept_, bytes);
  kept_.resize((kept_.size() + 7) / 8 * 8);
  return TRY(work->stage()) + start;
}

Result<uint64_t> RingRequest::keep(uint64_t address, size_t size) {
  if (size > RingWork::kStageBytes) {
    return Errno{EINVAL};
  }
  Bytes bytes(size);
  TRY(machine::copy_from_user(bytes, address));
  return keep(bytes);
}

void RingRequest::Wait::on_events(Events happened) {
  if ((happened & events) != 0) {
    if (request.ring.is_posting && request.entry.opcode == IORING_OP_POLL_ADD) {
      request.entry.len &= ~IORING_POLL_ADD_MULTI;  // Or its own completions would keep it going.
    }
    request.make_ready();
  }
}

void RingRequest::take_wait(WaitQueue& queue, Events events) { queue.add(waits_.emplace_front(*this, events)); }

void RingRequest::make_ready() {
  if (!std::exchange(is_ready_, true)) {
    work->add(ring, id, submitter_tid_);
  }
}

bool RingRequest::would_take_worker() const {
  if (operation == nullptr || refusal.code != 0) {
    return false;
  }
  if (operation->has(Operation::kTakesWorker)) {
    return true;
  }
  const bool is_on_disk = file && on_disk(*file) != nullptr;
  const bool writes =
      entry.opcode == IORING_OP_WRITE || entry.opcode == IORING_OP_WRITEV || entry.opcode == IORING_OP_WRITE_FIXED;
  // A direct transfer, and whatever has waited to be ready, ends in the submitter's own thread.
  return is_on_disk ? (file->status_flags & O_DIRECT) == 0 && (writes || has_flag(IOSQE_ASYNC))
                    : has_flag(IOSQE_ASYNC) && !call_.retried;
}

int64_t RingRequest::result_if_cancelled() const {
  return call_.progress > 0 && call_.stage != kAtBuffer ? call_.progress : -ECANCELED;
}

bool RingRequest::outlives_process() {
  if (!call_.disk_wait || call_.stage != kStored) {
    return false;
  }
  hold_ = std::exchange(work, nullptr)->hold_for(would_take_worker(), submitter_tid_);
  waits_.clear();
  set(std::max(call_.deadline, kernel_.now()));
  return true;
}

void RingRequest::on_expiry() {
  if (work != nullptr) {
    return make_ready();
  }
  GuestDiskWait& wait = *call_.disk_wait;
  if (const Instant due = wait.advance(kernel_); due > kernel_.now()) {
    return set(due);
  }
  if (wait.work.failed && wait.on_failure) {
    wait.on_failure(call_);
  }
  ring.finish_alone(id, wait.work.failed ? -EIO : call_.progress);
}

SyscallResult RingRequest::attempt(Thread& thread) {
  is_ready_ = false;
  waits_.clear();
  const Thread::Aside aside(thread, call_, *this);
  const SyscallResult result = call_operation(thread);
  if (result.blocked()) {
    thread.call.retried = true;
    is_uninterruptible_ = thread.on_signal() == OnSignal::kIgnore;
    thread.call.set_alarm(*this);
  }
  return result;
}

// The file is looked up only now, since an earlier request of its chain may have opened it.
SyscallResult RingRequest::call_operation(Thread& thread) {
  if (operation->has(Operation::kNeedsFile) && !file) {
    file = TRY(has_flag(IOSQE_FIXED_FILE) ? ring.files.share(entry.fd) : thread.descriptors().share_current(entry.fd));
    thread.call.file = thread.call.submitted_file = file;
  }
  if (operation->has(Operation::kOpensFile) && entry.file_index != 0) {
    thread.call.opened_file = &opened_file;
  }
  if (!kept_.empty()) {
    TRY(machine::copy_to_user(TRY(work->stage()), kept_));
  }
  return operation->attempt(thread, *this);
}

}  // namespace simclock::kernel
