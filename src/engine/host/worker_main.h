#pragma once

#include <functional>

#include "engine/worker/guest_pool.h"

namespace simclock::engine {

// Called once the World is set. Its argument frees what only the engine needs, in a copy of the process.
using PrepareGuests = std::function<GuestFactory(const std::function<void()>& shed)>;

// The whole life of a worker process, as WorkerProcess starts it.
[[noreturn]] void run_worker(int argument_count, char** arguments, const PrepareGuests& prepare_guests);

}  // namespace simclock::engine
