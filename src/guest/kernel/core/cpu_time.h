#pragma once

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

}  // namespace simclock::kernel
