#pragma once

#include <cstdint>
#include <list>

#include "base/bytes.h"
#include "guest/kernel/net/netlink/messages.h"

namespace simclock::kernel {

class Process;

// The datagrams that answer one whole NETLINK_SOCK_DIAG message. It lists TCP and UDP sockets, for ss.
std::list<Bytes> answer_socket_request(const Process& process, const netlink::Asker& asker, ByteView request);

}  // namespace simclock::kernel
