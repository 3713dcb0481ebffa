#include "guest/kernel/net/inet/inet_socket.h"

#include "guest/kernel/net/inet/port_table.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/network_stack.h"

namespace simclock::kernel {

InetSocket::~InetSocket() { release_port(); }

IpLayer& InetSocket::ip() const { return kernel_.network().ip(); }

Status InetSocket::bind(Thread&, const SocketAddress& address) {
  const InetAddress wanted = TRY(InetAddress::from(address));
  const bool is_own = wanted.host == kAnyAddress || ip().is_local(wanted.host) || ip().is_broadcast(wanted.host) ||
                      is_multicast(wanted.host);
  if (!is_own && !options_.has(option::kFreeBind)) {
    return Errno{EADDRNOTAVAIL};
  }
  if (flow_.local.port != 0) {
    return Errno{EINVAL};
  }
  if (wanted.port != 0 || !options_.has(option::kBindNoPort)) {
    TRY(take_port(wanted));
  }
  flow_.local.host = wanted.host;
  chose_host_ = wanted.host != kAnyAddress;
  chose_port_ = wanted.port != 0;
  return {};
}

Status InetSocket::take_port(InetAddress address) {
  if (address.port == 0) {
    const auto is_free = [this](uint16_t port) { return !ports_.is_used(port); };
    address.port = pick_ephemeral_port(kernel_.random(), is_free).value_or(0);
  }
  if (address.port == 0 || ports_.conflicts(*this, address)) {
    return Errno{EADDRINUSE};
  }
  flow_.local = address;
  ports_.add(address.port, *this);
  holds_port_ = true;
  return {};
}

void InetSocket::release_port() {
  if (std::exchange(holds_port_, false)) {
    ports_.remove(flow_.local.port, *this);
  }
}

void InetSocket::dissolve() {
  flow_.remote = {};
  if (!chose_host_) {
    flow_.local.host = kAnyAddress;
  }
  if (!chose_port_) {
    release_port();
    flow_.local.port = 0;
  }
}

InetAddress InetSocket::resolve(InetAddress destination) const {
  if (destination.host == kAnyAddress) {
    destination.host = ip().is_local(flow_.local.host) ? flow_.local.host : kLoopbackAddress;
  }
  return destination;
}

int InetSocket::match(const Flow& packet) const {
  const bool has_host = flow_.local.host != kAnyAddress;
  const bool has_peer = flow_.remote.host != kAnyAddress;
  const bool from_peer = flow_.remote.host == packet.remote.host &&
                         (kind().protocol == IPPROTO_ICMP || flow_.remote.port == packet.remote.port);
  if ((has_host && flow_.local.host != packet.local.host) || (has_peer && !from_peer)) {
    return 0;
  }
  return 1 + int{has_host} + 2 * int{has_peer};
}

Status InetSocket::set_option(int level, int name, ByteView value) {
  constexpr int kDefault = -1;
  if (level == SOL_IP && name == IP_TTL && value.size() >= sizeof(int) && load<int>(value.data()) == kDefault) {
    return options_.put_checked(option::kTtl, option::kTtl.initial);
  }
  if (level == SOL_IP && name == IP_OPTIONS && value.empty()) {
    return {};
  }
  return Socket::set_option(level, name, value);
}

Result<Bytes> InetSocket::get_option(int level, int name) {
  if (level == SOL_IP && name == IP_MTU) {
    if (flow_.remote.host == kAnyAddress) {
      return Errno{ENOTCONN};
    }
    return option_bytes<int>(ip().mtu_to(flow_.remote.host));
  }
  if (level == SOL_IP && name == IP_OPTIONS) {
    return Bytes{};
  }
  return Socket::get_option(level, name);
}

}  // namespace simclock::kernel
