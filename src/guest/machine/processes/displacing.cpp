// HostProcesses' part that shares the worker's low addresses among the spaces that it holds.

#include <algorithm>
#include <utility>

#include "guest/machine/address_space.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/processes/host_processes.h"

namespace simclock::machine {
namespace {

// In and out again.
constexpr Duration kCostOfAMove = 80us;
constexpr Duration kCostOfPassingTheTurn = 10us;
constexpr Work kWorkThatLosesANanosecond = 12 * kWorkPerCycle;
// Starting takes many programs a good part of this, and one that has moved out does not come back.
constexpr Duration kMostLostBySharing = 250ms;

void move_low_memory(const AddressSpace& space, Displacement from, Displacement to) {
  for (const Region& region : space.regions().overlapping(kLowMemoryAndStubs)) {
    host_memory::move(from.of(region.range), to.of(region.range.start));
  }
}

}  // namespace

void HostProcesses::put_in_place() {
  displace_owner();
  move_low_memory(*worker_.space, {slot_.annex().start}, {});
  is_displaced_ = false;
  low_memory_owner_ = slot_.number();
  note_cost_of_sharing(displaces_always_ ? 0ns : kCostOfAMove);
}

void HostProcesses::stop_sharing() { note_cost_of_sharing(2 * kMostLostBySharing); }

void HostProcesses::note_displaced_work() {
  const Work done = kMostDisplacedWork - std::exchange(displaced_work_left_, kMostDisplacedWork);
  note_cost_of_sharing(Duration{done / kWorkThatLosesANanosecond});
}

void HostProcesses::note_cost_of_sharing(Duration cost) {
  const Duration saved = std::exchange(grants_since_cost_, 0) * kCostOfPassingTheTurn;
  lost_by_sharing_ = std::max(lost_by_sharing_ - saved, 0ns) + cost;
  needs_housekeeping_ |= loses_by_sharing();
}

bool HostProcesses::loses_by_sharing() const { return lost_by_sharing_ > kMostLostBySharing; }

void HostProcesses::displace_owner() {
  if (low_memory_owner_ != kNoOwner) [[unlikely]] {
    // Every guest's lies at the same place in its packed arena.
    const uint64_t place = reinterpret_cast<uint64_t>(this) - slot_.packed_arena().start;
    const Slot slot(std::exchange(low_memory_owner_, kNoOwner));
    auto& owner = *reinterpret_cast<HostProcesses*>(slot.packed_arena().start + place);
    move_low_memory(*owner.worker_.space, {}, {slot.annex().start});
    owner.is_displaced_ = true;
  }
}

}  // namespace simclock::machine
