#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "guest/machine/pricing/work.h"

namespace simclock::machine {

// Whether two factors differ by no more than one part in so many.
inline bool agree(int64_t one, int64_t other, int64_t parts) {
  return parts * std::max(one, other) <= (parts + 1) * std::min(one, other);
}

// Most real work changes faster than it is sampled. Following each change then prices the next millisecond by a moment
// that is over, and cheap moments would price more of it than dear ones. Such work is best priced by its plain mean.
class Mixture {
 public:
  [[nodiscard]] bool is_evident() const { return evidence_ >= kEnoughEvidence && count_ > 0; }
  // Whether it is evident, and the factor is like those of its parts.
  [[nodiscard]] bool holds(int64_t factor) const {
    if (!is_evident()) {
      return false;
    }
    const auto [least, most] = std::ranges::minmax(std::span(recent_).first(std::min(count_, recent_.size())));
    return most < kWidestRange * least && 3 * factor > 2 * least && 2 * factor < 3 * most;
  }
  [[nodiscard]] int64_t mean() const { return mean_; }

  // Each counts for twice its share of the work so far, since the models were cold for the first ones.
  void add_regular(int64_t factor, Work stands_for) {
    weight_ = std::min(weight_ + stands_for / 2, static_cast<Work>(recent_.size()) * stands_for);
    mean_ += (factor - mean_) * stands_for / std::max(weight_, stands_for);
    weigh(agree(recent_[(count_ - 1) % recent_.size()], factor, 8) ? -2 : 1);
    recent_[count_++ % recent_.size()] = factor;
  }
  // Samples that were taken in a row have agreed on nothing.
  void note_disagreement() { weigh(1); }
  // The thread has kept to one kind of work.
  void note_steady() { evidence_ = 0; }

 private:
  static constexpr int32_t kEnoughEvidence = 3;
  // A mean would need too many samples of anything wider.
  static constexpr int64_t kWidestRange = 16;

  void weigh(int32_t evidence) { evidence_ = std::clamp(evidence_ + evidence, 0, 2 * kEnoughEvidence); }

  int32_t evidence_ = 0;
  int64_t mean_ = kNoCorrection;
  Work weight_ = 0;
  size_t count_ = 0;
  std::array<int64_t, 16> recent_{};
};

}  // namespace simclock::machine
