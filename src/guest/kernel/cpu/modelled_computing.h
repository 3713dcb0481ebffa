#pragma once

#include <cstdint>

#include "base/random.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/cpu/brief_bursts.h"
#include "guest/kernel/cpu/burst.h"
#include "guest/machine/pricing/guest_sampling.h"

namespace simclock::kernel {

class StackSampler;

machine::Work work_of(scenario::Picoseconds time, const scenario::Profile& profile);
machine::MissPrices miss_prices(const scenario::Profile& profile);

// `cpu: modelled`: code takes the time that its instructions are priced at.
//
// A burst's writes are all there at its start, and a signal waits for its end, so it has a budget. That follows from
// the guest's own state, and lasts through clock reads, so it does not show whether the horizon has stopped one.
class ModelledComputing {
 public:
  static constexpr Duration kLongestBurst = 50us;
  // On average, while another core runs a thread that may share memory with it.
  static constexpr Duration kSharedBurst = 2us;
  // The same for a spell after a thread has found a lock taken. Most holds would lie within a usual one, unseen.
  static constexpr Duration kBriefBurst = 40ns;

  explicit ModelledComputing(Kernel& kernel);

  Burst run(Thread& thread);
  void set_speed(uint32_t thousandths);

  StackSampler* stacks = nullptr;

 private:
  [[nodiscard]] machine::Work work_in(Duration span) const;
  void aim_at_next_timer(Thread& thread, machine::ClockPage& clock) const;
  void look_for_locks(Thread& thread, const machine::Stop& stop);
  Duration allowance_for(Thread& thread);
  [[nodiscard]] bool is_time_to_look(const Thread& thread) const;
  machine::Stop run_looking_for_spin(Thread& thread);
  machine::Stop run_taking_stacks(Thread& thread);

  Kernel& kernel_;
  uint64_t ns_per_work_ = 0;  // These two have 32 bits of fraction.
  uint64_t work_per_ns_ = 0;
  BriefBursts brief_;
  int32_t brief_across_processes_ = 0;  // Those left, since a lock in shared memory was found taken.
  bool has_found_lock_ = false;         // In any part of this burst.
  Random random_;
  machine::GuestSampling sampling_;
};

}  // namespace simclock::kernel
