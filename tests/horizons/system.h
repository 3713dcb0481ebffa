#pragma once

// What the engine asks of the CPU and of Linux, done with fibers.

#include <functional>
#include <memory>
#include <utility>

#include "engine/host_engine.h"
#include "horizons/fibers.h"

namespace simclock::horizons {

// The threads that `start` makes are fibers of that machine.
void with_threads_on(const Machine& machine, const std::function<void()>& start);

// A connection whose messages keep their order, and each take a drawn time.
class Wire {
 public:
  Wire();

  // Take each end once.
  [[nodiscard]] std::unique_ptr<engine::PeerLink> end(size_t side) const;
  // The other side gets some of the messages that are under way. Then it learns of the break, if `is_noticed`.
  void cut(size_t side, bool is_noticed) const;

  // Whether the other side has read more than beats from this one.
  [[nodiscard]] bool has_been_heard(size_t side) const;

  struct Way;

 private:
  std::array<Way*, 2> ways_;  // By the side that receives.
};

}  // namespace simclock::horizons
