#pragma once

#include <functional>

#include "base/random.h"
#include "scenario/document/field.h"

namespace simclock::scenario {

// Hands `read` a `set` in which each range, such as 1ms..50ms, is replaced by a value drawn from it. If there are any,
// it first hands over their least values and then their greatest, so that what is refused does not depend on the draw.
void with_ranges_drawn(const Field& set, Random& random, const std::function<void(const Field&)>& read);

}  // namespace simclock::scenario
