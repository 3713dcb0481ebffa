#include "guest/machine/faults.h"

#include <signal.h>

#include "guest/machine/memory/host_memory.h"

namespace simclock::machine {

Stop describe_fault(const AddressSpace& space, const CaughtSignal& caught) {
  constexpr uint64_t kPresent = 0x01, kWriteUserOrFetch = 0x16;
  Stop stop{Stop::Kind::kFault, caught.signal, caught.code, caught.address, caught.error, caught.trap};
  if (caught.trap == kPageTrap) {
    const Region* region = space.regions().find(caught.address);
    stop.error &= kWriteUserOrFetch;
    if (caught.signal == SIGBUS) {
      host_memory::check_bus_error(region, caught.address);
    } else {
      stop.awaits_page = space.awaits_page(caught.address, caught.access());
      stop.code = region != nullptr ? SEGV_ACCERR : SEGV_MAPERR;
      stop.error |= region != nullptr && region->protection != 0 ? kPresent : 0;
    }
  }
  return stop;
}

}  // namespace simclock::machine
