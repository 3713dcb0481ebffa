// HostProcesses' part that lends the worker's low addresses to a space, for what cannot be done with it displaced.

#include <utility>

#include "guest/machine/address_space.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/processes/host_processes.h"

namespace simclock::machine {
namespace {

// While low memory is in place, so that these addresses are taken as they are.
void move_low_memory(const AddressSpace& space, uint64_t from, uint64_t to) {
  for (const Region& region : space.regions().overlapping(kLowMemory)) {
    host_memory::move({from + region.range.start, from + region.range.end}, to + region.range.start);
  }
}

}  // namespace

void HostProcesses::put_low_memory_in_place() {
  if (std::exchange(low_memory.in_place, true)) {
    return;
  }
  move_low_memory(*worker_.space, slot_.annex().start, 0);
  residence_.note_run_in_worker(Residence::kCostOfALoan);
}

void HostProcesses::displace_low_memory() const {
  if (worker_.space != nullptr) {
    move_low_memory(*worker_.space, 0, slot_.annex().start);
  }
  low_memory.in_place = false;
}

}  // namespace simclock::machine
