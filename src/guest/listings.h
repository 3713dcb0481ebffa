#pragma once

// Which Compose services resolve. A guest's kernel also runs in host processes, which do not share the board of news,
// so the worker copies that part of it to memory which they do share.

#include "base/time.h"
#include "events/decisions.h"

namespace simclock::guest::listings {

// Once the world is set, and before the first host process is made.
void prepare();
// Whenever there is news, and before any guest is restored.
void hear(const events::Decisions::NewsReader& read);
// Whether the others resolve a guest's names. `at` is the present of the guest that asks.
bool is_listed(GuestId guest, Instant at);

}  // namespace simclock::guest::listings
