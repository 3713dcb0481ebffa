#pragma once

#include <cstdint>
#include <list>

#include "base/bytes.h"
#include "base/packet.h"

namespace simclock::kernel {

// The datagrams that answer one whole rtnetlink message, for the guest with this address.
std::list<Bytes> answer_route_request(Ipv4Address own_address, uint32_t port, ByteView request);

}  // namespace simclock::kernel
