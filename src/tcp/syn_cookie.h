#pragma once

#include <optional>

#include "base/time.h"
#include "tcp/segment.h"

namespace simclock::tcp {

// A listener with too many half-open connections keeps nothing of a SYN. What it must know later travels in its own
// first sequence number, which the peer acknowledges. `secret` differs from one flow to the next.
Sequence make_cookie(Instant now, uint64_t secret, const Segment& syn);

// The SYN as far as a cookie holds it: its segment size is rounded down, and without timestamps it has no options.
Segment as_cookie_keeps(const Segment& syn);

// That again, if this is the first segment after it, and the cookie is from this minute or the last.
std::optional<Segment> redeem_cookie(Instant now, uint64_t secret, const Segment& segment);

}  // namespace simclock::tcp
