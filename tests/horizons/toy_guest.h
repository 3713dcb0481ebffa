#pragma once

#include "engine/worker/guest_pool.h"

namespace simclock::horizons {

// A guest that sends packets, answers some, prints numbered lines, and sends at each of its events. Its report has the
// number of things that it has seen, and a hash of them with their times.
// Its program's arguments are the mean nanoseconds between its packets, and between its lines; when it settles; and 1
// if it fails then.
std::unique_ptr<guest::Guest> make_toy_guest(GuestId id, uint32_t slot, ByteSource* image);

}  // namespace simclock::horizons
