#pragma once

// What an agent times for the planner.

#include <optional>

#include "cluster/transport/socket.h"

namespace simclock::cluster {

// Nothing if that host cannot be reached.
std::optional<Duration> time_round_trip(const HostAddress& address);

// How long this machine's cores take over a fixed job that misses the caches, as waking a guest does. Machines that
// are sold as alike differ by half, according to their neighbours. It takes about 30 ms, and is remembered for a while.
Duration time_cores();

Duration thread_cpu_time();

// The share of a core that threads get while they want one. It takes 50 ms of up to four cores.
double try_for_cores();

}  // namespace simclock::cluster
