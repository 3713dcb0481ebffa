#pragma once

#include <stdexcept>

namespace simclock::vm {

// The VM cannot go on, and would not on any host. That fails the run, but not the worker.
class VmFailure : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

}  // namespace simclock::vm
