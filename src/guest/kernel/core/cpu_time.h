#pragma once

#include <cstdint>

#include "base/time.h"

namespace simclock::kernel {

// Time on a core: in a program's own code, and in the kernel on its behalf.
struct CpuTime {
  Duration user{};
  Duration system{};

  [[nodiscard]] Duration total() const { return user + system; }
  CpuTime& operator+=(const CpuTime& more) {
    user += more.user;
    system += more.system;
    return *this;
  }
  friend CpuTime operator+(CpuTime one, const CpuTime& other) { return one += other; }
};

// How often a core was left: to wait for something, and because another thread took it.
struct Switches {
  uint64_t voluntary = 0;
  uint64_t involuntary = 0;

  Switches& operator+=(const Switches& more) {
    voluntary += more.voluntary;
    involuntary += more.involuntary;
    return *this;
  }
  friend Switches operator+(Switches one, const Switches& other) { return one += other; }
};

}  // namespace simclock::kernel
