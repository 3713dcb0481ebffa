#include "guest/kernel/net/inet/inet_socket.h"

#include "base/hash.h"
#include "guest/kernel/net/inet/group_memberships.h"
#include "guest/kernel/net/inet/port_table.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/network_stack.h"

namespace simclock::kernel {
namespace {

constexpr int kLeastIpv6Mtu = 1280;

}  // namespace

InetSocket::~InetSocket() { release_port(); }

IpLayer& InetSocket::ip() const { return kernel_.network().ip(); }

Status InetSocket::bind(Thread&, const SocketAddress& address) {
  const GivenAddress wanted = TRY(GivenAddress::from(address, kind().family));
  if (address.has_family(AF_UNSPEC) && wanted.host != kAnyAddress) {
    return Errno{EAFNOSUPPORT};
  }
  const bool is_own = wanted.host == kAnyAddress || ip().is_local(wanted.host) || ip().is_group(wanted.host) ||
                      options_.has(option::kFreeBind) || options_.has(option::kFreeBind6) || is_transparent();
  if (!is_own || wanted.versions == IpVersions::kNone) {
    return Errno{EADDRNOTAVAIL};
  }
  if (flow_.local.port != 0 || !overlap(wanted.versions, versions_)) {
    return Errno{EINVAL};
  }
  const IpVersions before = std::exchange(versions_, common(wanted.versions, versions_));
  if (wanted.port != 0 || !options_.has(option::kBindNoPort)) {
    if (const Status taken = take_port(wanted); !taken) {
      versions_ = before;
      return taken;
    }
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

void InetSocket::inherit_from(const InetSocket& listener, OptionStore options) {
  options_ = std::move(options);
  options_.put(option::kDeferAccept, 0);
  versions_ = listener.versions_;
}

SocketAddress InetSocket::local_address() const {
  if (kind().family == AF_INET || versions() != IpVersions::k4 || flow_.local.host != kAnyAddress) {
    return name(flow_.local);
  }
  sockaddr_in6 mapped_wildcard{AF_INET6, htons(flow_.local.port), 0, to_ipv6(kLoopbackAddress)};
  mapped_wildcard.sin6_addr.s6_addr32[3] = INADDR_ANY;
  return SocketAddress(bytes_of(mapped_wildcard));
}

// With SO_BINDTODEVICE, a packet belongs to its sender's device, or else to the one that has its address. Unlike on
// Linux, a socket that is bound to lo hears nothing at eth0's address, even from another that is.
Result<Flow> InetSocket::flow_to(const GivenAddress& destination, Ipv4Address source, int device) const {
  const IpVersions usable = common(destination.versions, versions());
  if (device != 0 && device != kLoopbackIndex && device != kEthernetIndex) {
    return Errno{ENODEV};
  }
  const bool is_foreign = source != kAnyAddress && !ip().is_local(source) && !ip().is_group(source);
  if (usable == IpVersions::kNone || (usable != IpVersions::k4 && device == kEthernetIndex) ||
      (is_foreign && !is_transparent())) {
    return Errno{ENETUNREACH};
  }
  if (usable != IpVersions::k4) {
    return Flow{{kIpv6Loopback, flow_.local.port}, {kIpv6Loopback, destination.port}};
  }
  InetAddress remote = destination;
  if (remote.host == kAnyAddress) {
    remote.host = ip().is_local(source) ? source : device == kEthernetIndex ? ip().address() : kLoopbackAddress;
  }
  if (is_multicast(remote.host) && device == 0 && options_[option::kMulticastInterface] == kLoopbackIndex) {
    device = kLoopbackIndex;
  }
  return Flow{{TRY(ip().source_for(remote.host, source, device)), flow_.local.port}, remote};
}

int InetSocket::incoming_cpu(const Flow& flow) const {
  return static_cast<int>(mix64(flow.remote.packed()) % kernel_.spec().cpu.cores);
}

int InetSocket::match(const Flow& packet, int interface) const {
  const bool has_host = flow_.local.host != kAnyAddress;
  const bool has_peer = flow_.remote.host != kAnyAddress;
  const bool from_peer = flow_.remote.host == packet.remote.host &&
                         (kind().protocol == IPPROTO_ICMP || flow_.remote.port == packet.remote.port);
  const bool to_here =
      has_host ? flow_.local.host == packet.local.host : overlap(versions_, version_of(packet.local.host));
  if (!to_here || (has_peer && !from_peer) || !admits(device(), interface)) {
    return 0;
  }
  const int64_t cpu = options_[option::kIncomingCpu];
  const bool is_on_its_cpu = cpu >= 0 && cpu == incoming_cpu(packet);
  return 1 + int{kind().family == AF_INET} + int{is_on_its_cpu} + 3 * int{device() != 0} + 6 * int{has_host} +
         12 * int{has_peer};
}

bool InetSocket::has_option_level(int level) const {
  return level == SOL_IP || (level == SOL_IPV6 && kind().family == AF_INET6);
}

Status InetSocket::set_ipv6_only(bool only) {
  if (flow_.local.port != 0) {
    return Errno{EINVAL};
  }
  versions_ = only ? IpVersions::k6 : IpVersions::kBoth;
  return {};
}

Status InetSocket::set_multicast_interface(ByteView value) {
  const InterfaceRequest request = TRY(InterfaceRequest::for_sending(value));
  const Result<int> index = request.resolve(ip());
  if (!index) {
    return Errno{EADDRNOTAVAIL};
  }
  options_.put(option::kMulticastInterface, request.is_empty() ? 0 : *index);
  options_.put(option::kMulticastSource, request.address.value);
  return {};
}

Status InetSocket::set_option(int level, int name, ByteView value) {
  if (level == SOL_IPV6 && name == IPV6_V6ONLY && has_option_level(level)) {
    return set_ipv6_only(TRY(option_value<int>(value)) != 0);
  }
  if (level == SOL_IP && name == IP_OPTIONS && value.empty()) {
    return {};
  }
  if (is_stream() && level == SOL_IP && (name == IP_MULTICAST_TTL || name == IP_MULTICAST_IF)) {
    return Errno{EINVAL};
  }
  if (is_stream() && level == SOL_IP && (name == IP_ADD_MEMBERSHIP || name == IP_DROP_MEMBERSHIP)) {
    return Errno{EPROTO};
  }
  if (level == SOL_IP && name == IP_MULTICAST_IF) {
    return set_multicast_interface(value);
  }
  if (level == SOL_IPV6 && name == IPV6_MTU && has_option_level(level)) {
    if (const int mtu = TRY(option_value<int>(value)); mtu != 0 && mtu < kLeastIpv6Mtu) {
      return Errno{EINVAL};
    }
  }
  const int64_t tos = options_[option::kTos];
  TRY(Socket::set_option(level, name, value));
  if (is_stream()) {  // The ECN bits are TCP's own.
    for (const Option* marks : {&option::kTos, &option::kTrafficClass}) {
      options_.put(*marks, options_[*marks] & ~kEcnBits);
    }
  }
  if (options_[option::kTos] != tos) {
    options_.put(option::kPriority, priority_for(options_[option::kTos]));
  }
  return {};
}

Result<Bytes> InetSocket::get_option(int level, int name) {
  if (level == SOL_SOCKET && name == SO_INCOMING_CPU && flow_.remote.host != kAnyAddress) {
    return option_bytes<int>(incoming_cpu(flow_));
  }
  if (!has_option_level(level)) {
    return Socket::get_option(level, name);
  }
  if ((level == SOL_IP && name == IP_MTU) || (level == SOL_IPV6 && name == IPV6_MTU)) {
    if (flow_.remote.host == kAnyAddress) {
      return Errno{ENOTCONN};
    }
    return option_bytes<int>(ip().mtu_to(flow_.remote.host));
  }
  if (level == SOL_IPV6 && name == IPV6_V6ONLY) {
    return option_bytes<int>(versions_ == IpVersions::k6);
  }
  if (level == SOL_IP && name == IP_OPTIONS) {
    return Bytes{};
  }
  if (level == SOL_IP && name == IP_MULTICAST_IF) {
    return option_bytes(htonl(options_[option::kMulticastSource]));
  }
  return Socket::get_option(level, name);
}

}  // namespace simclock::kernel
