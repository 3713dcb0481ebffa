#pragma once

#include <utility>

namespace simclock {

// Runs an action when its scope is left, by whatever way.
template <class Action>
class OnExit {
 public:
  explicit OnExit(Action action) : action_(std::move(action)) {}
  OnExit(const OnExit&) = delete;
  ~OnExit() { action_(); }

 private:
  Action action_;
};

}  // namespace simclock
