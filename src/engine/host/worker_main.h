#pragma once

#include <functional>

#include "engine/worker/guest_pool.h"

namespace simclock::engine {

// Called once the World is set.
using PrepareGuests = std::function<GuestFactory()>;

// The whole life of a worker process, as WorkerProcess starts it.
[[noreturn]] void run_worker(int argument_count, char** arguments, const PrepareGuests& prepare_guests);

}  // namespace simclock::engine
