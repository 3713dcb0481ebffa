#include "guest/kernel/uring/queues.h"

#include <cstddef>

#include "guest/kernel/files/tree/regular_file.h"

namespace simclock::kernel {
namespace {

// The file has this, the completions, the submissions' indexes and, on a page of their own, the submissions.
struct alignas(64) Header {
  struct Queue {
    uint32_t head, tail, mask, entries, flags, lost;
  } sq, cq;
};

}  // namespace

template <class T>
T RingQueues::load_at(uint64_t offset) const {
  T value;
  memory_->contents().read(offset, mutable_bytes_of(value));
  return value;
}

template <class T>
void RingQueues::store_at(uint64_t offset, const T& value) {
  T copy = value;
  UserBuffer bytes = UserBuffer::from_kernel(mutable_bytes_of(copy));
  std::ignore = memory_->write(offset, bytes);
}

RingQueues::RingQueues(std::shared_ptr<RegularFile> memory, uint32_t submissions, uint32_t completions, bool has_poller)
    : memory_(std::move(memory)),
      submissions_(submissions),
      completions_(completions),
      lasting_flags_(has_poller ? IORING_SQ_NEED_WAKEUP : 0) {
  std::ignore = memory_->resize(entries_at() + machine::page_ceil(submissions * sizeof(io_uring_sqe)));
  store_at(offsetof(Header, sq),
           Header::Queue{.mask = submissions - 1, .entries = submissions, .flags = lasting_flags_});
  store_at(offsetof(Header, cq), Header::Queue{.mask = completions - 1, .entries = completions});
}

uint32_t RingQueues::indexes_at() const { return sizeof(Header) + completions_ * sizeof(io_uring_cqe); }
uint64_t RingQueues::entries_at() const { return machine::page_ceil(indexes_at() + submissions_ * sizeof(uint32_t)); }

void RingQueues::describe(io_uring_params& parameters) const {
  parameters.sq_entries = submissions_;
  parameters.cq_entries = completions_;
  parameters.sq_off = {.head = offsetof(Header, sq.head),
                       .tail = offsetof(Header, sq.tail),
                       .ring_mask = offsetof(Header, sq.mask),
                       .ring_entries = offsetof(Header, sq.entries),
                       .flags = offsetof(Header, sq.flags),
                       .dropped = offsetof(Header, sq.lost),
                       .array = indexes_at()};
  parameters.cq_off = {.head = offsetof(Header, cq.head),
                       .tail = offsetof(Header, cq.tail),
                       .ring_mask = offsetof(Header, cq.mask),
                       .ring_entries = offsetof(Header, cq.entries),
                       .overflow = offsetof(Header, cq.lost),
                       .cqes = sizeof(Header),
                       .flags = offsetof(Header, cq.flags)};
}

Result<uint64_t> RingQueues::place_of(uint64_t offset) const {
  if (offset == IORING_OFF_SQES) {
    return entries_at();
  }
  return offset == IORING_OFF_SQ_RING || offset == IORING_OFF_CQ_RING ? Result<uint64_t>(0) : Errno{EINVAL};
}

uint32_t RingQueues::submissions_waiting() const {
  return std::min(load_at<uint32_t>(offsetof(Header, sq.tail)) - submission_head_, submissions_);
}

std::optional<io_uring_sqe> RingQueues::peek_submission(uint32_t ahead) const {
  const auto index = load_at<uint32_t>(indexes_at() + (submission_head_ + ahead) % submissions_ * sizeof(uint32_t));
  return index < submissions_ ? std::optional(load_at<io_uring_sqe>(entries_at() + index * sizeof(io_uring_sqe)))
                              : std::nullopt;
}

std::optional<io_uring_sqe> RingQueues::take_submission() {
  const std::optional<io_uring_sqe> entry = peek_submission(0);
  store_at(offsetof(Header, sq.head), ++submission_head_);
  if (!entry) {
    store_at(offsetof(Header, sq.lost), ++dropped_);
  }
  return entry;
}

uint32_t RingQueues::completions_waiting() const {
  return std::min(completion_tail_ - load_at<uint32_t>(offsetof(Header, cq.head)), completions_);
}

bool RingQueues::try_post(const io_uring_cqe& completion) {
  if (completions_waiting() == completions_) {
    return false;
  }
  store_at(sizeof(Header) + completion_tail_ % completions_ * sizeof completion, completion);
  store_at(offsetof(Header, cq.tail), ++completion_tail_);
  return true;
}

void RingQueues::post(const io_uring_cqe& completion) {
  if (has_overflow() || !try_post(completion)) {
    overflow_.push_back(completion);
    store_at<uint32_t>(offsetof(Header, sq.flags), lasting_flags_ | IORING_SQ_CQ_OVERFLOW);
  }
}

void RingQueues::flush_overflow() {
  while (has_overflow() && try_post(overflow_.front())) {
    overflow_.pop_front();
    if (!has_overflow()) {
      store_at<uint32_t>(offsetof(Header, sq.flags), lasting_flags_);
    }
  }
}

bool RingQueues::wants_doorbell() const {
  return (load_at<uint32_t>(offsetof(Header, cq.flags)) & IORING_CQ_EVENTFD_DISABLED) == 0;
}

}  // namespace simclock::kernel
