#pragma once

#include <algorithm>
#include <cstdint>

namespace simclock::kernel {

// Decides whether the bursts of a process's threads are brief, so that they can find each other's locks taken.
//
// They are for a *spell* after any thread has waited for a lock. Only a lock that is held briefly needs more than a
// short spell, since usual bursts meet the others as often as they should. So spells are long only while most waits
// end soon. See journal/decisions/machine/brief-bursts.md.
class BriefBursts {
 public:
  // In bursts.
  static constexpr int32_t kShortSpell = 32, kLongSpell = 1024;
  // In bursts and `pause`s together. Runtimes spin for about a hundred of the latter before they give up and sleep.
  static constexpr uint32_t kLongestShortWait = 64;

  void note_waiting() { passed_ = 0; }
  void note_end_of_wait(uint32_t length) { add_credit(length <= kLongestShortWait ? 1 : -1); }

  // Once for each burst.
  bool is_next_brief() {
    if (passed_ >= (credit_ > 0 ? kLongSpell : kShortSpell)) {
      passed_ = kLongSpell;
      return false;
    }
    if (++passed_ == kLongSpell) {
      add_credit(-kCostOfAVainSpell);
    }
    return true;
  }

 private:
  static constexpr int32_t kMostCredit = 16, kCostOfAVainSpell = 2;

  void add_credit(int32_t more) { credit_ = std::clamp(credit_ + more, 0, kMostCredit); }

  int32_t passed_ = kLongSpell;  // Bursts since a thread last waited.
  int32_t credit_ = 0;           // For long spells.
};

}  // namespace simclock::kernel
