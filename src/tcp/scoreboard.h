#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "base/prefetch.h"
#include "base/time.h"
#include "tcp/sequence.h"

namespace simclock::tcp {

struct SentSegment {
  Instant sent_at;  // Of its latest copy.
  Range range;
  uint32_t sacked_run = 0;  // If not zero: it and this many - 1 that follow are known to have arrived.
  bool lost = false;
  bool resent = false;  // A copy is in flight.
  bool ever_resent = false;
  bool ends_batch = false;

  [[nodiscard]] bool is_sacked() const { return sacked_run != 0; }
  [[nodiscard]] bool awaits_resending() const { return lost && !resent; }
};

// The segments that have been sent and not cumulatively acknowledged, in order. Each keeps its number.
class Scoreboard {
 public:
  using Number = uint64_t;

  [[nodiscard]] uint32_t size() const { return size_; }
  [[nodiscard]] bool empty() const { return size_ == 0; }
  [[nodiscard]] Number first() const { return first_; }
  [[nodiscard]] Number end() const { return first_ + size_; }
  [[nodiscard]] const SentSegment& operator[](Number number) const { return slots_ ? slots_[number & mask_] : only_; }

  [[nodiscard]] uint32_t sacked() const { return sacked_; }
  [[nodiscard]] uint32_t lost() const { return lost_; }
  [[nodiscard]] uint32_t resent() const { return resent_; }
  [[nodiscard]] uint32_t batches() const { return batches_; }
  [[nodiscard]] uint32_t in_flight() const { return size_ - sacked_ - lost_ + resent_; }

  void prefetch_ends() const {
    if (slots_) {
      prefetch_lines<3>(&slots_[first_ & mask_]);
      prefetch_lines<3>(&slots_[end() & mask_]);
    }
  }

  void add(Instant now, Range range, bool ends_batch);

  // Both call `on_delivered(segment)` for each segment that was not yet known to have arrived.
  template <class Visitor>
  void acknowledge(Sequence up_to, Visitor on_delivered) {
    while (!empty() && at(first_).range.end <= up_to) {
      if (!at(first_).is_sacked()) {
        on_delivered(at(first_));
      }
      drop_first();
    }
    if (!empty()) {
      at(first_).range.begin = up_to;
    }
  }
  template <class Visitor>
  void sack(Range block, Visitor on_delivered) {
    for (Number number = skip_sacked(first_from(block.begin)); number < end() && at(number).range.end <= block.end;
         number = skip_sacked(number)) {
      on_delivered(at(number));
      mark_sacked(number);
    }
  }

  // Cuts up the segments that are larger and have not arrived, and marks them and all copies as lost. If there are
  // any, it returns true, and every segment has a new number.
  bool cut_to(uint32_t most_bytes);
  void mark_lost(Number number);
  void mark_resent(Number number, Instant now);
  void forget_losses();
  void forget_sacks();
  // The first segment that is lost and has no copy in flight.
  std::optional<Number> next_to_resend();

 private:
  SentSegment& at(Number number) { return slots_ ? slots_[number & mask_] : only_; }
  [[nodiscard]] Number first_from(Sequence sequence) const;
  Number skip_sacked(Number from);
  void mark_sacked(Number number);
  void set_ends_batch(Number number, bool ends);
  void tally(const SentSegment& segment, int change);
  void drop_first();
  void grow();

  // One segment, the usual case for requests and replies, needs no allocation.
  SentSegment only_;
  std::unique_ptr<SentSegment[]> slots_;
  Number first_ = 0;
  uint32_t mask_ = 0;
  uint32_t size_ = 0;
  uint32_t sacked_ = 0;
  uint32_t lost_ = 0;
  uint32_t resent_ = 0;
  uint32_t awaiting_ = 0;
  uint32_t batches_ = 0;
  Number awaiting_from_ = 0;
};

}  // namespace simclock::tcp
