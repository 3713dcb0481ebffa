#pragma once

#include <cerrno>
#include <span>
#include <string_view>

namespace simclock::schedules {

// What a process has open. It wakes those who wait on it whenever its readiness may have changed. Calls return a
// negative errno on failure.
class Descriptor {
 public:
  virtual ~Descriptor() = default;

  virtual long read(std::span<char> /*into*/) { return -EINVAL; }
  virtual long write(std::string_view /*bytes*/) { return -EINVAL; }
  // As poll gives it.
  [[nodiscard]] virtual short readiness() const = 0;
};

}  // namespace simclock::schedules
