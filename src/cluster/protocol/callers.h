#pragma once

#include <algorithm>
#include <cstdint>
#include <set>

namespace simclock::cluster {

// The coordinators' connections to one host, in the order in which they joined it to the run. An order can arrive long
// after its sender has died or called again, and its epoch does not show that.
class Callers {
 public:
  // Returns the connection's number.
  uint64_t join() { return *open_.insert(++joined_).first; }
  void leave(uint64_t caller) { open_.erase(caller); }

  // Whether the caller may begin an epoch: not once a later one has, nor while a later one is about to. The host hangs
  // up on one that may not. If that one is alive it calls again, and is then the latest.
  bool take_turn(uint64_t caller) {
    if (caller < std::max(served_, open_.empty() ? 0 : *open_.rbegin())) {
      return false;
    }
    served_ = caller;
    return true;
  }

 private:
  uint64_t joined_ = 0;
  uint64_t served_ = 0;
  std::set<uint64_t> open_;
};

}  // namespace simclock::cluster
