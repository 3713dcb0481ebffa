#pragma once

#include <cstdint>

namespace simclock::machine {

// Whether a short loop begins there, in the space that has the turn, that goes round until another thread writes to
// memory. It may count its rounds meanwhile.
bool is_polling_loop(uint64_t start);

}  // namespace simclock::machine
