#pragma once

#include <array>
#include <cstdint>

#include "guest/machine/pricing/mixture.h"
#include "guest/machine/pricing/work.h"

namespace simclock::machine {

// Makes one factor of a thread's samples: their average, begun afresh when they show that the work has changed.
class Correction {
 public:
  // How much another sample, taken at once, could tell.
  enum class Doubt : uint8_t { kNone, kSlight, kGrave };

  struct Sample {
    int64_t factor = 0;
    Work stands_for = 1;
    bool is_regular = false;  // The others are taken where something stands out, so they would tilt the average.
    bool follows_at_once = false;
    bool is_of_long_stretch = false;
  };

  static constexpr int32_t kSamplesOfANewLevel = 3;

  // Before any sample: what other threads have found.
  void inherit(int64_t factor);
  Doubt add(const Sample& sample);
  // What the thread does next need not be the mixture that it did before.
  void forget_mixture();
  [[nodiscard]] bool is_mean() const { return factor_ == mixture_.mean(); }
  void note_steady() { mixture_.note_steady(); }
  [[nodiscard]] bool is_of_mixture() const { return mixture_.is_evident(); }

  // A steep drop holds only until the thread's next call, unless a regular sample has borne it out by then. It may have
  // met just the cheap start of a request, and hundreds of whole requests would pass at that factor before the next
  // sample.
  [[nodiscard]] bool is_on_trial() const { return before_drop_ != 0; }
  void undo_drop();

  [[nodiscard]] int32_t factor() const { return static_cast<int32_t>(factor_); }
  // Of the samples that the factor is an average of.
  [[nodiscard]] int32_t count() const { return count_; }

 private:
  Doubt follow(const Sample& sample, int64_t before);
  void forget_spikes() { since_spike_ = between_spikes_ = 0; }
  [[nodiscard]] int64_t agreed_level(const Sample& sample) const;
  bool begin_afresh(int64_t level, int32_t count);
  void note_regular(int64_t sampled);

  int64_t factor_ = kNoCorrection;
  int32_t count_ = 0;
  int32_t in_a_row_ = 0;
  int64_t surprise_ = 0;  // The last sample, if it was far from the factor.
  std::array<int64_t, kSamplesOfANewLevel> latest_{};
  int64_t level_ = kNoCorrection;  // The last that samples have agreed on.
  // In regular samples, and 0 until there is a spike to count from. A spike is a sample well above the level.
  int32_t since_spike_ = 0;
  int32_t between_spikes_ = 0;
  int64_t before_drop_ = 0;
  int64_t last_regular_ = 0;
  int64_t regular_before_row_ = 0;
  Mixture mixture_;
};

}  // namespace simclock::machine
