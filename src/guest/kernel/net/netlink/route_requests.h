#pragma once

#include <cstdint>
#include <list>

#include "base/bytes.h"
#include "guest/kernel/net/netlink/messages.h"

namespace simclock::kernel {

class IpLayer;

// The datagrams that answer one whole rtnetlink message.
std::list<Bytes> answer_route_request(const IpLayer& ip, const netlink::Asker& asker, ByteView request);

}  // namespace simclock::kernel
