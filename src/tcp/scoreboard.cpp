#include "tcp/scoreboard.h"

#include <algorithm>
#include <boost/range/irange.hpp>
#include <utility>

namespace simclock::tcp {

void Scoreboard::add(Instant now, Range range, bool ends_batch) {
  if (size_ > mask_) {
    grow();
  }
  at(end()) = {.sent_at = now, .range = range, .ends_batch = ends_batch};
  batches_ += ends_batch ? 1 : 0;
  ++size_;
}

void Scoreboard::grow() {
  const uint32_t capacity = std::max(2 * size_, 8U);
  auto slots = std::make_unique<SentSegment[]>(capacity);
  for (Number number = first_; number < end(); ++number) {
    slots[number & (capacity - 1)] = at(number);
  }
  slots_ = std::move(slots);
  mask_ = capacity - 1;
}

void Scoreboard::drop_first() {
  tally(at(first_), -1);
  batches_ -= at(first_).ends_batch ? 1 : 0;
  ++first_;
  if (--size_ == 0) {
    slots_.reset();
    mask_ = 0;
  }
}

void Scoreboard::tally(const SentSegment& segment, int change) {
  sacked_ += segment.is_sacked() ? change : 0;
  lost_ += segment.lost ? change : 0;
  resent_ += segment.resent ? change : 0;
  awaiting_ += segment.awaits_resending() ? change : 0;
}

Scoreboard::Number Scoreboard::first_from(Sequence sequence) const {
  const auto numbers = boost::irange(first_, end());
  return *std::partition_point(numbers.begin(), numbers.end(),
                               [&](Number number) { return (*this)[number].range.begin < sequence; });
}

// Every acknowledgement repeats its blocks, so runs are joined as they are crossed and then cost one step.
Scoreboard::Number Scoreboard::skip_sacked(Number from) {
  Number number = from;
  while (number < end() && at(number).is_sacked()) {
    number += at(number).sacked_run;
  }
  if (number != from) {
    at(from).sacked_run = number - from;
  }
  return number;
}

void Scoreboard::set_ends_batch(Number number, bool ends) {
  batches_ += (ends ? 1 : 0) - (std::exchange(at(number).ends_batch, ends) ? 1 : 0);
}

void Scoreboard::mark_sacked(Number number) {
  // Linux cuts a batch where a block begins or ends, and joins what lies within one.
  if (number != first_) {
    set_ends_batch(number - 1, !at(number - 1).is_sacked());
  }
  set_ends_batch(number, number + 1 == end() || !at(number + 1).is_sacked());
  SentSegment& segment = at(number);
  tally(segment, -1);
  segment.lost = segment.resent = false;
  segment.sacked_run = 1;
  tally(segment, 1);
}

bool Scoreboard::cut_to(uint32_t most_bytes) {
  Scoreboard cut;
  cut.first_ = end();
  for (Number number = first_; number < end(); ++number) {
    const SentSegment& whole = at(number);
    const uint32_t step = whole.is_sacked() ? whole.range.size() : most_bytes;
    for (Sequence begin = whole.range.begin; begin < whole.range.end; begin = begin + step) {
      const Sequence stop = begin + std::min(step, whole.range.end - begin);
      cut.add(whole.sent_at, {begin, stop}, whole.ends_batch && stop == whole.range.end);
      SentSegment& piece = cut.at(cut.end() - 1);
      piece.ever_resent = whole.ever_resent;
      piece.sacked_run = whole.is_sacked() ? 1 : 0;
      cut.tally(piece, 1);
      if (whole.lost || whole.resent || whole.range.size() > step) {
        cut.mark_lost(cut.end() - 1);
      }
    }
  }
  if (cut.size_ == size_) {
    return false;
  }
  *this = std::move(cut);
  return true;
}

void Scoreboard::mark_lost(Number number) {
  SentSegment& segment = at(number);
  if (segment.is_sacked()) {
    return;
  }
  awaiting_from_ = awaiting_ == 0 ? number : std::min(awaiting_from_, number);
  tally(segment, -1);
  segment.lost = true;
  segment.resent = false;
  tally(segment, 1);
}

void Scoreboard::mark_resent(Number number, Instant now) {
  SentSegment& segment = at(number);
  tally(segment, -1);
  segment.resent = !segment.is_sacked();
  segment.ever_resent = true;
  segment.sent_at = now;
  tally(segment, 1);
}

void Scoreboard::forget_losses() {
  for (Number number = first_; number < end(); ++number) {
    at(number).lost = false;
  }
  lost_ = awaiting_ = 0;
}

void Scoreboard::forget_sacks() {
  for (Number number = first_; number < end(); ++number) {
    at(number).sacked_run = 0;
  }
  sacked_ = 0;
}

std::optional<Scoreboard::Number> Scoreboard::next_to_resend() {
  if (awaiting_ == 0) {
    return std::nullopt;
  }
  awaiting_from_ = std::max(awaiting_from_, first_);
  while (!at(awaiting_from_).awaits_resending()) {
    awaiting_from_ = skip_sacked(awaiting_from_ + 1);
  }
  return awaiting_from_;
}

}  // namespace simclock::tcp
