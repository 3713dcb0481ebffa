#pragma once

#include <bitset>
#include <cstdint>
#include <memory>
#include <optional>

#include "guest/machine/pricing/correction.h"
#include "guest/machine/pricing/dear_loops.h"
#include "guest/machine/pricing/guest_sampling.h"
#include "guest/machine/pricing/loop_timing.h"
#include "guest/machine/pricing/pipeline.h"
#include "guest/machine/translation/observer.h"

namespace simclock::machine {

// Times one thread's samples and loops on its Pipeline, one at a time.
class Observation final : public AddressObserver {
 public:
  Observation(GuestSampling& guest, ProgramSampling& program, const DearLoops& loops, const Correction& correction);

  // If it is `only_of_loop`, it ends as soon as the thread is seen not to be in a tight loop at that place.
  void begin(uint64_t place, bool only_of_loop);
  // A loop with a call in it is no tight loop. Spot checks could not time it, so a sample has to stand for it.
  void end_loops();

  [[nodiscard]] uint32_t surely_wanted() const override {
    return is_only_of_loop_ ? std::min(left_, first_loop_.patience()) : left_;
  }
  void see_steps(std::span<const Step> steps) override;

  // The work that has to earn it.
  [[nodiscard]] Work cost() const;
  // Of the place where it began.
  [[nodiscard]] DearLoops::Timing timing() const;
  // Nothing if it was mostly of waiting, or of loops that spot checks charge for.
  [[nodiscard]] std::optional<int64_t> factor() const;

 private:
  void bequeath_pipeline();
  void see_step(const Step& step);
  void follow_dear_loops(uint64_t address);
  [[nodiscard]] bool is_dear(uint64_t place) const { return loops_.is_dear(place, correction_.factor()); }

  GuestSampling& guest_;
  ProgramSampling& program_;
  const DearLoops& loops_;
  const Correction& correction_;
  int32_t left_ = 0;  // Instructions.
  int32_t pauses_ = 0;
  bool is_only_of_loop_ = false;
  std::bitset<512> code_lines_;
  Pipeline::Totals warmed_;
  LoopTiming first_loop_;
  LoopTiming dear_loop_;
  Pipeline::Totals in_dear_loops_;  // Before that one.
  std::shared_ptr<Pipeline> pipeline_;
};

}  // namespace simclock::machine
