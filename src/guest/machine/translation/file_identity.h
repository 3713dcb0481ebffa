#pragma once

#include <cstdint>
#include <optional>

#include "guest/machine/memory/region_table.h"

namespace simclock::machine::translation {

// For a mapping of a file: a name that only mappings of the same bytes have. Nothing if the file cannot be read.
std::optional<uint64_t> identity_of_contents(const Region& region);

}  // namespace simclock::machine::translation
