#pragma once

#include <cstdint>

#include "base/time.h"
#include "guest/machine/pricing/guest_sampling.h"

namespace simclock::machine {

// When one thread's regular samples are due, and which others its program can afford.
class SampleSchedule {
 public:
  // The more pressing come first.
  enum class Cause : uint8_t {
    kRegular,
    kLeftLoop,
    kInLoop,
    kGraveDoubt,
    kSlightDoubt,
    kNewStretch,
    kChangeInAMixture
  };

  // About 0.1 ms. A thread that computes less is not worth the models' memory.
  static constexpr Work kFirstGap = 4'000'000;

  explicit SampleSchedule(ProgramSampling& program);

  // The thread has done that work since the last note, and made that many calls in all.
  void note_work(Work passed, uint32_t calls, Instant now);
  // Whether it has waited for long since this was last asked.
  bool take_long_wait();
  // While the correction is an average of few samples, they come more often.
  void aim(int32_t averaged);

  [[nodiscard]] Work usual_gap() const { return usual_gap_; }
  [[nodiscard]] bool is_due() const { return since_regular_ >= gap_; }
  // The work until a regular sample is due and has been earned.
  [[nodiscard]] Work until_regular() const;
  void pass_regular() { since_regular_ = 0; }

  // Whether it mostly waits, and has had a sample lately.
  [[nodiscard]] bool is_resting(Instant now) const { return mostly_waits_ && now - last_taken_ < rest_; }
  [[nodiscard]] bool mostly_waits() const { return mostly_waits_; }
  [[nodiscard]] bool affords(Cause cause) const;
  void begin(Cause cause, Instant now);
  // `is_of_mixture` if it has only shown more of the same.
  void pay(Work cost, bool is_of_mixture);

 private:
  [[nodiscard]] Work saved() const;

  ProgramSampling& program_;
  uint64_t draws_;
  Work since_regular_ = 0;
  Work usual_gap_ = kFirstGap;
  Work gap_ = kFirstGap;
  Work last_cost_ = 0;
  Instant last_noted_;
  Instant last_taken_;
  Duration rest_;
  uint32_t calls_ = 0;  // When `mostly_waits_` was judged.
  bool mostly_waits_ = false;
  bool has_waited_ = false;
  bool is_heir_;  // Its correction still rests on other threads' samples.
};

}  // namespace simclock::machine
