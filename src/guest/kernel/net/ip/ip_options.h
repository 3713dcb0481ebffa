#pragma once

// The options of an IPv4 header that has arrived. A malformed one ends the list.

#include "base/bytes.h"
#include "base/packet.h"
#include "base/time.h"

namespace simclock::kernel {

// With this host's entry in a route or a list of timestamps that is being recorded.
Bytes record_arrival(ByteView options, Ipv4Address own, Duration realtime);
// IP_RETOPTS: those that an answer would carry on.
Bytes options_to_return(ByteView options);

}  // namespace simclock::kernel
