#pragma once

#include <cstdint>

namespace simclock::machine {

enum class PageAccess : uint8_t { kLoad, kStore, kFetch };

}  // namespace simclock::machine
