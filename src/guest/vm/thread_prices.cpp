#include "guest/vm/thread_prices.h"

#include "guest/kernel/cpu/modelled_computing.h"
#include "guest/machine/layout.h"
#include "guest/machine/pricing/dear_loops.h"

namespace simclock::vm {
namespace {

static_assert(SIMCLOCK_WORK_PER_CYCLE == machine::kWorkPerCycle && SIMCLOCK_NO_CORRECTION == machine::kNoCorrection);

// A sampler passes over a slot's vDSO, where a VM has no code.
constexpr machine::Slot kAnySlot(0);
static_assert(kAnySlot.vdso().start >> SIMCLOCK_ADDRESS_BITS != 0);

// Most timings of a loop find at once that there is none.
constexpr int64_t kFirstSightings = 96;

// After each loop that is new to it, a sampler wants up to 32 times as many stops, and a VM's are slow.
constexpr machine::Work kStretchOfShortBursts = 4;

machine::Work budget_of(const machine::Sampler& sampler, machine::Work longest_burst) {
  const machine::Work wanted = std::max<machine::Work>(sampler.price_within(longest_burst), 1);
  const machine::Work usual = machine::DearLoops::kBetweenChecks * machine::kNoCorrection / sampler.factor();
  return sampler.observer() != nullptr ? wanted : std::max(wanted, std::min(kStretchOfShortBursts * wanted, usual));
}

machine::Work work_of(scenario::Picoseconds time, const scenario::Profile& profile) {
  return time * machine::kWorkPerCycle / profile.cycle;
}

}  // namespace

ThreadPrices::ThreadPrices(const scenario::Profile& profile)
    : fixed_{.cycle = static_cast<uint64_t>(profile.cycle.count()),
             .byte_copied = static_cast<uint64_t>(profile.byte_copied.count()),
             .cold_byte_copied = static_cast<uint64_t>(profile.cold_byte_copied.count()),
             .warm_copy_bytes = scenario::Profile::kWarmCopyBytes},
      misses_(kernel::miss_prices(profile)),
      longest_burst_(work_of(kernel::ModelledComputing::kLongestBurst, profile)) {}

simclock_allowance ThreadPrices::allow(uint64_t thread, const simclock_spell& spell, const Translator& translator,
                                       Instant now) {
  auto& [sampler, sightings] = threads_[thread];
  if (sampler.observer() != nullptr) {
    translator.show_sightings(sightings, spell.sightings, *sampler.observer());
  }
  // The kernel does not ask at each call, so those since the last allowance count as one.
  if (spell.call_place != 0) {
    sampler.note_work(spell.work_before_call);
    sampler.begin_burst(misses_, kAnySlot, spell.call_place, false, now);
  }
  sampler.note_work(spell.work);
  if (spell.is_budget_spent != 0) {
    sampler.begin_burst(misses_, kAnySlot, spell.place, true, now);
  }
  const bool observes = sampler.observer() != nullptr && sampler.observer()->wants_more();
  sightings = !observes ? 0 : sightings == 0 ? kFirstSightings : int64_t{SIMCLOCK_MAX_SIGHTINGS};
  return {.factor = sampler.factor(), .budget = budget_of(sampler, longest_burst_), .sightings = sightings};
}

}  // namespace simclock::vm
