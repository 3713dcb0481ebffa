#pragma once

#include <cstdint>
#include <list>

#include "base/bytes.h"

namespace simclock::kernel {

class IpLayer;

// The datagrams that answer one whole rtnetlink message.
std::list<Bytes> answer_route_request(const IpLayer& ip, uint32_t port, ByteView request);

}  // namespace simclock::kernel
