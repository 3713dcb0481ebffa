#pragma once

#include "cluster/coordinator/commands/commands.h"

namespace simclock::cluster {

// What `free` does: seals the run's logs, makes sure that the folder has them, and tells the run that it keeps them for
// good. The hosts remove them once enough machines have said so. Returns who has what.
// `run` is as for collect_run. Throws InputError if it is refused.
std::string free_hosts(const Invocation& invocation, const std::string& run);

}  // namespace simclock::cluster
