#pragma once

#include <boost/range/adaptor/map.hpp>
#include <cstdint>
#include <map>
#include <optional>

#include "base/random.h"
#include "guest/kernel/net/inet/inet_address.h"

namespace simclock::kernel {

class InetSocket;

// Which sockets of one protocol are bound to which ports.
class PortTable {
 public:
  PortTable() = default;
  PortTable(const PortTable&) = delete;
  PortTable& operator=(const PortTable&) = delete;
  virtual ~PortTable() = default;

  void add(uint16_t port, InetSocket& socket) { sockets_.emplace(port, &socket); }
  void remove(uint16_t port, const InetSocket& socket);

  // Whether anything at all has this port.
  [[nodiscard]] virtual bool is_used(uint16_t port) const { return sockets_.contains(port); }
  // Linux's rules for sharing a port, SO_REUSEADDR and SO_REUSEPORT included.
  [[nodiscard]] virtual bool conflicts(const InetSocket& socket, InetAddress address) const;
  // The socket that matches a packet best, or null.
  [[nodiscard]] InetSocket* find_receiver(const Flow& flow, int interface) const;

  // By port, and then in order of binding.
  [[nodiscard]] auto sockets() const { return sockets_ | boost::adaptors::map_values; }
  [[nodiscard]] auto sockets_on(uint16_t port) const {
    return sockets_.equal_range(port) | boost::adaptors::map_values;
  }

 private:
  std::multimap<uint16_t, InetSocket*> sockets_;
};

inline constexpr uint16_t kFirstEphemeralPort = 32768;

// The first port in ip_local_port_range, from a random start, that `is_usable`.
template <class Predicate>
std::optional<uint16_t> pick_ephemeral_port(Random& random, Predicate is_usable) {
  constexpr uint32_t kFirst = kFirstEphemeralPort, kCount = 61000 - kFirst;
  const uint32_t start = random.below(kCount);
  for (uint32_t step = 0; step < kCount; ++step) {
    if (const uint16_t port = kFirst + (start + step) % kCount; is_usable(port)) {
      return port;
    }
  }
  return std::nullopt;
}

}  // namespace simclock::kernel
