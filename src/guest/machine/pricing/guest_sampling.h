#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <memory>
#include <vector>

#include "base/time.h"
#include "guest/machine/chores.h"
#include "guest/machine/layout.h"
#include "guest/machine/pricing/miss_prices.h"

namespace simclock::machine {

class Pipeline;

// Observing takes real time, so it has to be earned by working. That bounds its share, whatever a program does.
class Ration {
 public:
  void earn(Work work) { spent_ = std::max<Work>(spent_ - work, 0); }
  void spend(Work cost) { spent_ += cost; }
  // And not yet earned again.
  [[nodiscard]] Work spent() const { return spent_; }

 private:
  Work spent_ = 0;
};

// What all of a guest's threads that run one program share, so that a new one costs no more than an old one.
struct ProgramSampling {
  [[nodiscard]] bool is_known() const { return regular_samples >= kSamplesToBeKnown; }
  void note_regular(int64_t sampled) {
    regular_samples = std::min(regular_samples + 1, kSamplesInTheAverage);
    factor += (std::min(sampled, kLargestInheritance) - factor) / regular_samples;
  }
  // How many times rarer than at first its samples and spot checks may be. The most that one gap can hide then stays
  // at about a twentieth of the work so far.
  [[nodiscard]] int64_t ease() const { return std::min(1 + calm / (128 * kWorkOfAMillisecond), kMostEase); }

  static constexpr int32_t kSamplesToBeKnown = 8;
  static constexpr int32_t kSamplesInTheAverage = 64;
  static constexpr int64_t kLargestInheritance = int64_t{8} * kNoCorrection;
  static constexpr int64_t kMostEase = 4;

  Work calm = 0;  // The work since a very dear loop was last met.
  Ration for_samples;
  Ration for_loops;
  Ration for_other_places;  // Timings that find no loop.
  Ration for_closer_checks;
  Instant earned_until;                    // By waiting.
  Work sample_cost = kWorkOfAMillisecond;  // A running average, as is the factor.
  int64_t factor = kNoCorrection;
  int32_t regular_samples = 0;
  uint32_t threads = 0;
  // The one that was last used. A new thread starts from a copy, or its few samples would all find the models cold.
  std::weak_ptr<const Pipeline> pipeline;
};

// What the samplers of one guest's threads share.
struct GuestSampling {
  // A guest may run any number of programs, so a few may have to share.
  ProgramSampling& of_program(uint64_t key) { return programs[key % kMostPrograms]; }

  static constexpr uint64_t kMostPrograms = 4096;

  MissPrices prices;
  Range vdso;
  Chores& chores;
  std::map<uint64_t, ProgramSampling> programs{};
  // Keeps a few programs' pipelines after their threads have ended. The latest comes last.
  std::vector<std::shared_ptr<const Pipeline>> kept_pipelines{};
};

}  // namespace simclock::machine
