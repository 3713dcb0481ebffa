#pragma once

#include <sched.h>

namespace simclock::calibration {

// Keeps the calling thread, and those that it starts meanwhile, to one core.
class Pinning {
 public:
  explicit Pinning(int core) {
    sched_getaffinity(0, sizeof allowed_, &allowed_);
    cpu_set_t one{};
    CPU_SET(core, &one);
    sched_setaffinity(0, sizeof one, &one);
  }
  Pinning(const Pinning&) = delete;
  ~Pinning() { sched_setaffinity(0, sizeof allowed_, &allowed_); }

  // One that the thread might use before. `core` itself if there is no other.
  [[nodiscard]] int core_after(int core) const {
    do {
      core = (core + 1) % CPU_SETSIZE;
    } while (!CPU_ISSET(core, &allowed_));
    return core;
  }

 private:
  cpu_set_t allowed_{};
};

}  // namespace simclock::calibration
