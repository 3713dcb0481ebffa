#pragma once

#include <algorithm>
#include <optional>

#include "scenario/waiting.h"

namespace simclock::kernel {

// One process's restarts under its `restart`, with Docker's back-off.
class Restarts {
 public:
  // How long until it starts again, if it does.
  std::optional<Duration> after_exit(const scenario::Restart& rule, int status, Duration ran_for) {
    using Policy = scenario::Restart::Policy;
    if (rule.policy == Policy::kNever || (rule.policy == Policy::kOnFailure && status == 0) ||
        (rule.most != 0 && count_ == rule.most)) {
      return std::nullopt;
    }
    ++count_;
    wait_ = ran_for >= kLongEnough ? kFirstWait : std::clamp(2 * wait_, kFirstWait, kLongestWait);
    return wait_;
  }

  std::optional<int> pending;  // The status that the next start follows.
  uint32_t own_failures = 0;   // Exits that no event caused, and that a restart has hidden.
  int last_own_failure = 0;

 private:
  static constexpr Duration kFirstWait = 100ms;
  static constexpr Duration kLongestWait = 1min;
  static constexpr Duration kLongEnough = 10s;

  uint32_t count_ = 0;
  Duration wait_{};
};

}  // namespace simclock::kernel
