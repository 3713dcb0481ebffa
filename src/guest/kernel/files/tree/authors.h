#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>
#include <vector>

#include "base/time.h"

namespace simclock::kernel {

// Which of the scenario's processes have made some changes to a disk, each with the instant of its first. A check must
// learn if a power loss undoes those of a reporter.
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

  using Firsts = std::vector<std::pair<uint32_t, Instant>>;
  [[nodiscard]] Firsts::const_iterator begin() const { return firsts_.begin(); }
  [[nodiscard]] Firsts::const_iterator end() const { return firsts_.end(); }

 private:
  Firsts firsts_;
};

}  // namespace simclock::kernel
