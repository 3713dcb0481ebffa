#pragma once

#include "scenario/scenario.h"

namespace simclock::cli {

// If the scenario has VMs, adds the cached guest kernel to what is sent to the hosts. Throws InputError if none is
// built.
void bundle_vm_kernel(scenario::Scenario& scenario);

}  // namespace simclock::cli
