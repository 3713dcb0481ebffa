#pragma once

#include <linux/io_uring.h>

#include <deque>
#include <memory>
#include <optional>

#include "base/result.h"

namespace simclock::kernel {

class RegularFile;

// The submission and completion queues of an io_uring, in a memory file that the program maps.
class RingQueues {
 public:
  // Both sizes are powers of two. The file is empty. A poller always says that it is asleep, so the program makes a
  // call for each batch, as it must be ready to on Linux.
  RingQueues(std::shared_ptr<RegularFile> memory, uint32_t submissions, uint32_t completions, bool has_poller);

  // Fills in the sizes, and where each field lies.
  void describe(io_uring_params& parameters) const;
  [[nodiscard]] RegularFile& memory() const { return *memory_; }
  // Where in the file IORING_OFF_SQ_RING or one of its like lies.
  [[nodiscard]] Result<uint64_t> place_of(uint64_t offset) const;

  [[nodiscard]] uint32_t submissions_waiting() const;
  [[nodiscard]] bool has_room_to_submit() const { return submissions_waiting() < submissions_; }
  // Nothing if the program has queued an index that is out of range.
  std::optional<io_uring_sqe> take_submission();
  [[nodiscard]] std::optional<io_uring_sqe> peek_submission(uint32_t ahead) const;

  [[nodiscard]] uint32_t completions_waiting() const;
  [[nodiscard]] uint32_t completion_capacity() const { return completions_; }
  // What does not fit waits here, for `flush_overflow`.
  void post(const io_uring_cqe& completion);
  void flush_overflow();
  [[nodiscard]] bool has_overflow() const { return !overflow_.empty(); }
  [[nodiscard]] bool has_room_to_post() const { return !has_overflow() && completions_waiting() < completions_; }
  [[nodiscard]] bool wants_doorbell() const;

 private:
  template <class T>
  T load_at(uint64_t offset) const;
  template <class T>
  void store_at(uint64_t offset, const T& value);
  [[nodiscard]] uint32_t indexes_at() const;
  [[nodiscard]] uint64_t entries_at() const;
  bool try_post(const io_uring_cqe& completion);

  std::shared_ptr<RegularFile> memory_;
  uint32_t submissions_;
  uint32_t completions_;
  uint32_t lasting_flags_;
  // The program can write anywhere in the file, so what the kernel counts is never read back from it.
  uint32_t submission_head_ = 0;
  uint32_t completion_tail_ = 0;
  uint32_t dropped_ = 0;
  std::deque<io_uring_cqe> overflow_;
};

}  // namespace simclock::kernel
