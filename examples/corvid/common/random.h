#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>

namespace corvid {

// The SplitMix64 finaliser.
constexpr uint64_t scramble(uint64_t word) {
  word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
  word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
  return word ^ (word >> 31);
}

class Random {
 public:
  explicit Random(uint64_t seed) : state_(scramble(seed)) {}

  uint64_t word() { return scramble(state_ += 0x9e3779b97f4a7c15); }
  // In [0, 1).
  double uniform() { return static_cast<double>(word() >> 11) * 0x1p-53; }
  double exponential(double rate) { return -std::log(1 - uniform()) / rate; }

 private:
  uint64_t state_;
};

// Draws k in [0, n) with weight 1 / (k + 1)^skew. It is exact and needs no table: it inverts the weight's integral,
// and rejects the little by which that exceeds the sum (Hörmann and Derflinger's rejection-inversion).
class Zipf {
 public:
  Zipf(uint32_t n, double skew)
      : n_(n),
        skew_(skew),
        lowest_(integral(1.5) - 1),
        highest_(integral(n + 0.5)),
        sure_(2 - inverse_integral(integral(2.5) - weight(2))) {}

  uint32_t draw(Random& random) const {
    for (;;) {
      const double area = highest_ + random.uniform() * (lowest_ - highest_);
      const double x = inverse_integral(area);
      const double rank = std::clamp(std::floor(x + 0.5), 1.0, n_);
      if (rank - x <= sure_ || area >= integral(rank + 0.5) - weight(rank)) {
        return static_cast<uint32_t>(rank) - 1;
      }
    }
  }

 private:
  [[nodiscard]] double weight(double x) const { return std::pow(x, -skew_); }
  [[nodiscard]] double integral(double x) const {
    return skew_ == 1 ? std::log(x) : (std::pow(x, 1 - skew_) - 1) / (1 - skew_);
  }
  [[nodiscard]] double inverse_integral(double area) const {
    return skew_ == 1 ? std::exp(area) : std::pow(std::max(1 + area * (1 - skew_), 0.0), 1 / (1 - skew_));
  }

  double n_;
  double skew_;
  double lowest_;
  double highest_;
  double sure_;  // A draw this close to its rank needs no test.
};

}  // namespace corvid
