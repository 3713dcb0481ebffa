#pragma once

// Every guest has a name server of its own, which knows all guests and takes no time. A hosts file would be read line
// by line at each lookup, and some resolvers ignore it.

#include <optional>

#include "base/bytes.h"
#include "guest/kernel/net/inet/inet_address.h"
#include "guest/world.h"

namespace simclock::kernel {

inline constexpr InetAddress kNameServer{{0x7f000035}, 53};

// Gives nothing for a message that is no query.
std::optional<Bytes> answer_query(const guest::World& world, ByteView query);

}  // namespace simclock::kernel
