#pragma once

// An operator's commands, each on a new machine unless one is given.

#include "cluster/protocol/host_list.h"
#include "schedules/schedule.h"

namespace simclock::schedules {

// Returns once the run is left to its hosts.
Command& detach(Schedule& schedule);

// These return at once. The last three end with the status "done", unless they throw.
Command& attach(Schedule& schedule, Machine* machine = nullptr);
Command& resume_detached(Schedule& schedule, const Resumption& resumption = {.run = kRun});
Command& resume_by_folder(Schedule& schedule, Machine& machine);  // With no --cluster.
Command& stop(Schedule& schedule, Machine* machine = nullptr);
Command& add(Schedule& schedule, HostId host, Machine* machine = nullptr);
Command& drain(Schedule& schedule, HostId host, Machine* machine = nullptr);

std::string cluster_file_of(const Hosts& hosts);

// Until a ledger of just so many members has saved more, or the run has ended.
void await_saving(Schedule& schedule, size_t members);
void expect_an_end_with_nobody_there(Schedule& schedule);
// Sends SIGTERM, waits for the agent to exit, and returns whether with 0.
bool retire(Schedule& schedule, HostId host);

}  // namespace simclock::schedules
