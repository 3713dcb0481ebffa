#pragma once

#include <functional>

#include "engine/shard/guest_pool.h"

namespace simclock::engine {

// The whole life of a worker process, as WorkerProcess starts it. `prepare_guests` is called once the World is set.
[[noreturn]] void run_worker(int argument_count, char** arguments, const std::function<GuestFactory()>& prepare_guests);

}  // namespace simclock::engine
