#pragma once

// What `--detach`, `attach` and `stop` do. Each throws InputError if no such run is known.

#include "cluster/coordinator/commands/commands.h"

namespace simclock::cluster {

class Onlooker;

// Calls `coordinate`, which starts or resumes a run on a cluster, until the hosts have agreed on a ledger. Then it
// leaves the run to them. The summary's status is "running" unless the run failed or was interrupted first.
Summary detach_run(Invocation invocation, const std::function<Summary(const Invocation&)>& coordinate);

// Follows the run, and gathers its results as they are saved. If the user interrupts that, the run goes on, and the
// summary's status is "running".
Summary attach_run(const Invocation& invocation, const std::string& run);

// Returns once a committed ledger says that it is stopped, after a last checkpoint if a host coordinates it. False if
// it was over already. `results` may be empty. Throws NoQuorum.
bool stop_run(const std::filesystem::path& cluster_file, const std::string& run,
              const std::filesystem::path& results = {});
// It stops only the term that `onlooker` has found.
bool stop_found_run(Onlooker&& onlooker);

}  // namespace simclock::cluster
