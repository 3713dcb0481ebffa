#pragma once

#include <vector>

namespace simclock {

// While it lives, a first SIGINT, SIGTERM or SIGHUP that would have ended the process is put off, so that work in hand
// can be tidied away. Its destructor then ends the process by that signal. Only one may live at a time.
class DeferredSignals {
 public:
  DeferredSignals();
  DeferredSignals(const DeferredSignals&) = delete;
  ~DeferredSignals();

  // Throws std::runtime_error if one has come.
  static void throw_if_pending();

 private:
  std::vector<int> deferred_;
};

}  // namespace simclock
