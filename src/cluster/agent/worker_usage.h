#pragma once

#include "cluster/protocol/messages.h"

namespace simclock::cluster {

// Of the calling thread's children, which are its workers.
WorkerUsage measure_workers();

}  // namespace simclock::cluster
