#pragma once

#include <tsl/robin_set.h>

#include <optional>
#include <vector>

#include "base/hash.h"
#include "base/time.h"
#include "guest/machine/layout.h"
#include "guest/machine/translation/observer.h"

namespace simclock::machine {

// An idle server's timer walks through all its peers or connections, one cache miss after another, while every other
// worker waits. Its own worker has been waiting too, and knows what is coming. So the lines of one such walk are noted,
// and fetched ahead of the next ones. None of this is in an arena or changes a result.
class TimerWork final : public AddressObserver {
 public:
  static TimerWork& of(Slot slot);
  // The observer that wants to see what the slot's guest runs now, or null.
  static TimerWork* learning(Slot slot, Instant now) {
    return now < last_lesson_ends_ && now >= of(slot).lesson_begins_ && now < of(slot).lesson_begins_ + kLongestWalk
               ? &of(slot)
               : nullptr;
  }

  // The worker has time to spare before the guest wakes by itself.
  void prepare_for(Instant wakeup);
  [[nodiscard]] size_t line_count() const { return lines_.size(); }

  [[nodiscard]] uint32_t surely_wanted() const override;
  void see_steps(std::span<const Step> steps) override;

 private:
  static constexpr Duration kLongestWalk = 1ms;

  struct LineHash {
    size_t operator()(uint32_t line) const { return mix64(line); }
  };

  [[nodiscard]] Range slot() const;
  void end_lesson(const tsl::robin_set<uint32_t, LineHash>& seen);

  static inline Instant last_lesson_ends_;
  std::vector<uint32_t> lines_;  // Counted from the start of the slot.
  uint64_t wakeups_ = 0;
  uint64_t next_lesson_ = 32;
  uint32_t vain_lessons_ = 0;
  Instant lesson_begins_ = kNever;
  size_t steps_ = 0;
  std::optional<tsl::robin_set<uint32_t, LineHash>> seen_;
};

}  // namespace simclock::machine
