#include "guest/vm/thread_prices.h"

#include <utility>

#include "guest/kernel/cpu/modelled_computing.h"
#include "guest/machine/layout.h"
#include "guest/machine/pricing/block_price.h"
#include "guest/machine/pricing/dear_loops.h"

namespace simclock::vm {
namespace {

static_assert(SIMCLOCK_WORK_PER_CYCLE == machine::kWorkPerCycle && SIMCLOCK_NO_CORRECTION == machine::kNoCorrection);

// Most timings of a loop find at once that there is none.
constexpr int64_t kFirstSightings = 96;

// After each loop that is new to it, a sampler wants up to 32 times as many stops, and a VM's are slow.
constexpr machine::Work kStretchOfShortBursts = 4;

// Where no time passes, stops serve only the estimate of hidden load. So most work is done in long bursts, each of
// which is taken to be like the short ones before it. The sampler is not told of them, since they would mislead it.
constexpr int32_t kShortBurstsInARow = 16;
constexpr machine::Work kLongForEachShort = 16;

machine::Work budget_of(const machine::Sampler& sampler, machine::Work longest_burst) {
  const machine::Work wanted = std::max<machine::Work>(sampler.price_within(longest_burst), 1);
  const machine::Work usual = machine::DearLoops::kBetweenChecks * machine::kNoCorrection / sampler.factor();
  return sampler.observer() != nullptr ? wanted : std::max(wanted, std::min(kStretchOfShortBursts * wanted, usual));
}

}  // namespace

ThreadPrices::ThreadPrices(const scenario::Profile& profile, bool is_charged)
    : is_charged_(is_charged),
      cycle_(profile.cycle),
      sampling_{kernel::miss_prices(profile), {}, chores_},
      longest_burst_(kernel::work_of(kernel::ModelledComputing::kLongestBurst, profile)) {}

// In two parts, or a month of computing would overflow.
Duration ThreadPrices::time_of(machine::Work work) const {
  constexpr machine::Work kPart = machine::kWorkPerCycle * 1000;
  return work / kPart * Duration(cycle_.count()) + Duration(work % kPart * cycle_.count() / kPart);
}

simclock_allowance ThreadPrices::allow(uint64_t thread, const simclock_spell& spell,
                                       const simclock_workspace& workspace, const Translator& translator, Instant now) {
  auto& [sampler, sightings, strings, watched, is_in_long_burst] = threads_[thread];
  if (std::exchange(is_in_long_burst, false)) {
    return {.factor = sampler.factor(), .budget = budget_of(sampler, longest_burst_)};
  }
  if (!is_charged_) {
    ++watched.bursts;
    watched.priced += spell.work_before_call + spell.work;
    watched.corrected += (spell.work_before_call + spell.work) * sampler.factor();
  }
  if (sampler.observer() != nullptr) {
    const auto room = std::span(workspace.sightings).subspan(SIMCLOCK_MAX_SIGHTINGS - sightings);
    translator.show(room.first(std::min<size_t>(spell.sightings, room.size())), *sampler.observer());
  }
  // The kernel does not ask at each call, so those since the last allowance count as one.
  if (spell.call_place != 0) {
    sampler.note_work(spell.work_before_call);
    sampler.begin_burst(sampling_, 0, spell.call_place, false, now);
  }
  sampler.note_work(spell.work);
  if (spell.is_budget_spent != 0) {
    ++chores_.interruptions;
    sampler.begin_burst(sampling_, 0, spell.place, true, now);
  }
  const bool observes = sampler.observer() != nullptr && sampler.observer()->wants_more();
  sightings = !observes ? 0 : sightings == 0 ? kFirstSightings : int64_t{SIMCLOCK_MAX_SIGHTINGS};
  if (watched.bursts >= kShortBurstsInARow && watched.priced > 0 && sampler.observer() == nullptr) {
    const Watched last = std::exchange(watched, {});
    is_in_long_burst = true;
    return {.factor = std::max<int64_t>(last.corrected / last.priced, 1), .budget = kLongForEachShort * last.priced};
  }
  return {.factor = sampler.factor(), .budget = budget_of(sampler, longest_burst_), .sightings = sightings};
}

machine::Work ThreadPrices::surcharge(uint64_t thread, const simclock_string& string) {
  // A program's stray store may have changed the note.
  const uint64_t bytes = std::min<uint64_t>(string.bytes, kStringPieceBytes);
  const auto range = [&](bool is_used, uint64_t first) {
    const uint64_t start = (string.is_backwards != 0 ? first - bytes : first) % (uint64_t{1} << SIMCLOCK_ADDRESS_BITS);
    return machine::Range{start, start + (is_used ? bytes : 0)};
  };
  std::unique_ptr<machine::StringModel>& strings = threads_[thread].strings;
  if (!strings) {
    strings = std::make_unique<machine::StringModel>();
  }
  const machine::Work streaming = strings->price_of(range(string.reads != 0, string.source),
                                                    range(string.writes != 0, string.destination), sampling_.prices);
  return std::max(machine::price_of_copied_piece(bytes, string.elements_after, std::max<uint64_t>(string.width, 1)),
                  streaming) -
         machine::price_of_copied_string(bytes);
}

}  // namespace simclock::vm
