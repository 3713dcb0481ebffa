#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.h"
#include "guest/world.h"

namespace simclock::guest {

// A run that goes on from this one's state may add a check that reads files.
inline bool may_files_be_checked() {
  const scenario::Scenario& scenario = world().scenario();
  return scenario.may_branch ||
         std::ranges::count(scenario.checks, scenario::Check::Kind::kCommand, &scenario::Check::kind) > 0;
}

// Which of the scenario's processes have made some changes to files, each with the instant of its first. A check must
// learn if its files lack those of a reporter.
class Authors {
 public:
  void add(uint32_t process, Instant at) {
    for (auto& [known, since] : firsts_) {
      if (known == process) {
        since = std::min(since, at);
        return;
      }
    }
    firsts_.emplace_back(process, at);
  }
  void add(const Authors& others) {
    for (const auto& [process, since] : others) {
      add(process, since);
    }
  }
  void clear() { firsts_.clear(); }
  [[nodiscard]] bool empty() const { return firsts_.empty(); }

  using Firsts = std::vector<std::pair<uint32_t, Instant>>;
  [[nodiscard]] Firsts::const_iterator begin() const { return firsts_.begin(); }
  [[nodiscard]] Firsts::const_iterator end() const { return firsts_.end(); }

 private:
  Firsts firsts_;
};

}  // namespace simclock::guest
