#pragma once

#include "cluster/protocol/messages.h"

namespace simclock::cluster {

// What keeps a host's clock from advancing at this moment: the task of its hindmost worker, or of the one that this is
// waiting for. The host must have workers.
Hindrance find_hindrance(const engine::HostProgress& progress);

// One that waits for a worker of the same host is keeping step.
Task task_of(const engine::WorkerProgress& worker, const engine::HostProgress& progress);

}  // namespace simclock::cluster
