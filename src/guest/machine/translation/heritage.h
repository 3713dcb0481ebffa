#pragma once

// Hands a worker's translations on to later workers of the same build on the same machine, through the file that
// $SIMCLOCK_TRANSLATIONS names. That gains the time of translating, which is a large part of a short run. It is off
// because only a study or `shrink` knows that like runs will follow, and they turn it on. See
// journal/decisions/study/cheap-branches.md.

#include <cstddef>

namespace simclock::machine::translation {

// Before any code has run. It takes nothing from a file that is absent, damaged or of another worker program.
void inherit();

// Between grants, once the run is over. Only the first worker to try writes the file.
void bequeath();

size_t count_inherited_blocks();

}  // namespace simclock::machine::translation
