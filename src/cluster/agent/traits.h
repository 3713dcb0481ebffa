#pragma once

// Guests' instructions run on the real CPU, and are decoded by a shared library. Where those differ between hosts,
// results would depend on placement.

#include <optional>
#include <string>

#include "cluster/transport/greeting.h"

namespace simclock::cluster {

// A CPU may have cores of two kinds. This keeps the process, and all that it starts from now on, to those that behave
// like the first that it may use. Call it on the main thread.
void keep_to_one_kind_of_core();

// Of the first core that the process may use.
Traits measure_traits();

// Why a host with these traits must not work on a run that began with the `expected` ones, if so.
std::optional<std::string> compare_traits(const Traits& its, const Traits& expected);

}  // namespace simclock::cluster
