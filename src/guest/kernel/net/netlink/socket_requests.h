#pragma once

#include <cstdint>
#include <list>

#include "base/bytes.h"

namespace simclock::kernel {

class Process;

// The datagrams that answer one whole NETLINK_SOCK_DIAG message. It lists TCP and UDP sockets, for ss.
std::list<Bytes> answer_socket_request(const Process& asker, uint32_t port, ByteView request);

}  // namespace simclock::kernel
