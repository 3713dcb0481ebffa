#pragma once

#include <memory>
#include <unordered_map>

#include "guest/machine/pricing/guest_sampling.h"
#include "guest/machine/pricing/sampler.h"
#include "guest/machine/pricing/string_model.h"
#include "guest/vm/linux/board/wire.h"
#include "guest/vm/translation/translator.h"
#include "scenario/profile.h"

namespace simclock::vm {

// Corrects the prices of a VM's threads for their misses, with the samplers that a process guest's threads have.
class ThreadPrices {
 public:
  ThreadPrices(const scenario::Profile& profile, bool is_charged);

  // Answers SIMCLOCK_PRICE.
  simclock_allowance allow(uint64_t thread, const simclock_spell& spell, const simclock_workspace& workspace,
                           const Translator& translator, Instant now);
  // Answers SIMCLOCK_STRING.
  machine::Work surcharge(uint64_t thread, const simclock_string& string);
  [[nodiscard]] Duration time_of(machine::Work work) const;
  [[nodiscard]] const machine::Chores& chores() const { return chores_; }
  void forget(uint64_t thread) { threads_.erase(thread); }

 private:
  // The short bursts since an uncharged thread's last long one.
  struct Watched {
    int32_t bursts = 0;
    machine::Work priced = 0;
    machine::Work corrected = 0;  // Times kNoCorrection.
  };
  struct Thread {
    machine::Sampler sampler;
    int64_t sightings = 0;  // Of its last allowance.
    std::unique_ptr<machine::StringModel> strings;
    Watched watched;
    bool is_in_long_burst = false;
  };

  bool is_charged_;
  scenario::Picoseconds cycle_;
  machine::Chores chores_;
  machine::GuestSampling sampling_;
  machine::Work longest_burst_;
  std::unordered_map<uint64_t, Thread> threads_;
};

}  // namespace simclock::vm
