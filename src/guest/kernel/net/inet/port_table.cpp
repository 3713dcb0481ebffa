#include "guest/kernel/net/inet/port_table.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "guest/kernel/net/inet/inet_socket.h"

namespace simclock::kernel {

void PortTable::remove(uint16_t port, const InetSocket& socket) {
  const auto [first, last] = sockets_.equal_range(port);
  sockets_.erase(std::find_if(first, last, [&](const auto& entry) { return entry.second == &socket; }));
}

bool PortTable::conflicts(const InetSocket& socket, InetAddress address) const {
  const auto both_have = [&](const InetSocket& other, const Option& option) {
    return socket.options().has(option) && other.options().has(option);
  };
  for (const InetSocket* other : sockets_on(address.port)) {
    const bool may_share = (both_have(*other, option::kReusePort) && socket.uid() == other->uid()) ||
                           (both_have(*other, option::kReuseAddress) && !other->is_listening());
    if (other != &socket && overlap(address.host, other->flow().local.host) &&
        overlap(socket.versions(), other->versions()) &&
        (other->device() == 0 || admits(socket.device(), other->device())) && !may_share) {
      return true;
    }
  }
  return false;
}

// Among equals the latest wins, unless they share the port by SO_REUSEPORT: then the sender decides.
InetSocket* PortTable::find_receiver(const Flow& flow, int interface) const {
  InetSocket* best = nullptr;
  std::pair<int, uint64_t> best_rank{1, 0};
  for (InetSocket* socket : sockets_on(flow.local.port)) {
    const bool spreads = socket->options().has(option::kReusePort);
    const std::pair rank{socket->match(flow, interface),
                         spreads ? mix64(mix64(flow.remote.packed()) + socket->inode()) : 0};
    if (rank >= best_rank) {
      best = socket;
      best_rank = rank;
    }
  }
  return best;
}

}  // namespace simclock::kernel
