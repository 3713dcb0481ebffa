#pragma once

#include <cstdint>

#include "base/time.h"

namespace simclock::kernel {

// Applies `cpu.speed` to one span after another, and loses nothing to rounding.
class Speed {
 public:
  static constexpr int64_t kUsual = 1000;

  explicit Speed(uint32_t thousandths) : thousandths_(thousandths) {}

  [[nodiscard]] uint32_t thousandths() const { return thousandths_; }

  Duration scale(Duration span) {
    if (thousandths_ == kUsual) [[likely]] {
      return span;
    }
    const int64_t scaled = span.count() * kUsual + remainder_;
    remainder_ = static_cast<uint32_t>(scaled % thousandths_);
    return Duration{scaled / thousandths_};
  }

 private:
  uint32_t thousandths_;
  uint32_t remainder_ = 0;
};

}  // namespace simclock::kernel
