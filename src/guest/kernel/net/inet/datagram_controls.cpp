#include "guest/kernel/net/inet/datagram_controls.h"

#include <netinet/icmp6.h>
#include <sys/time.h>
// This one needs struct timespec first.
#include <linux/errqueue.h>

#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/ip/ip_options.h"

namespace simclock::kernel {
namespace {

// The two versions tell the same things under different names.
struct Vocabulary {
  sa_family_t family;
  const Option& wants_hop_limit;
  const Option& wants_class;
  const Option& wants_destination;
  int hop_limit;
  int traffic_class;
  size_t class_bytes;
};

constexpr Vocabulary kIpv4{
    AF_INET, option::kReceiveTtl, option::kReceiveTos, option::kReceiveDestination, IP_TTL, IP_TOS, 1};
constexpr Vocabulary kIpv6{AF_INET6,
                           option::kReceiveHopLimit,
                           option::kReceiveClass,
                           option::kReceiveDestination6,
                           IPV6_HOPLIMIT,
                           IPV6_TCLASS,
                           sizeof(int)};

const Option& errors_option(const InetSocket& socket) {
  return socket.kind().family == AF_INET6 ? option::kReceiveErrors6 : option::kReceiveErrors;
}

}  // namespace

void add_packet_controls(const InetSocket& socket, const IpHeader& header, ByteView ip_options,
                         ControlWriter& controls) {
  const OptionStore& options = socket.options();
  const bool is_ipv6 = header.destination == kIpv6Loopback;
  const int interface = socket.ip().is_group(header.destination) ? interface_for(header.source) : header.interface();
  if (options.has(option::kPacketInfo6)) {
    controls.add(SOL_IPV6, IPV6_PKTINFO,
                 bytes_of(in6_pktinfo{to_ipv6(header.destination), static_cast<uint32_t>(interface)}));
  }
  if (options.has(option::kPacketInfo) && !is_ipv6) {
    const Ipv4Address own = socket.ip().is_group(header.destination) ? header.source : header.destination;
    controls.add(SOL_IP, IP_PKTINFO,
                 bytes_of(in_pktinfo{interface, {htonl(own.value)}, {htonl(header.destination.value)}}));
  }
  const Vocabulary& names = is_ipv6 ? kIpv6 : kIpv4;
  const int level = names.wants_class.level;
  if (options.has(names.wants_hop_limit)) {
    controls.add(level, names.hop_limit, bytes_of(int{header.ttl}));
  }
  if (options.has(names.wants_class)) {
    controls.add(level, names.traffic_class, bytes_of(int{header.tos}).first(names.class_bytes));
  }
  if (options.has(option::kReceiveIpOptions) && !ip_options.empty()) {
    controls.add(SOL_IP, IP_RECVOPTS, ip_options);
  }
  if (options.has(option::kReceiveIpOptionsToReturn) && !ip_options.empty()) {
    controls.add(SOL_IP, IP_RETOPTS, options_to_return(ip_options));
  }
  if (options.has(names.wants_destination)) {
    const InetAddress destination{header.destination, socket.flow().local.port};
    controls.add(level, names.wants_destination.name, destination.to_socket_address(names.family).bytes());
  }
  if (options.has(option::kReceiveFragmentSize) && header.largest_fragment != 0) {
    controls.add(SOL_IP, IP_RECVFRAGSIZE, bytes_of(int{header.largest_fragment}));
  }
}

void add_oversize_control(const InetSocket& socket, uint32_t mtu, ControlWriter& controls) {
  Bytes details =
      option_bytes(sock_extended_err{.ee_errno = EMSGSIZE, .ee_origin = SO_EE_ORIGIN_LOCAL, .ee_info = mtu});
  details.resize(details.size() + socket.name({}).size());  // Nobody sent it.
  controls.add(errors_option(socket).level, errors_option(socket).name, details);
}

// The only thing that can go wrong on the way to ::1 is a closed port.
void add_error_control(const InetSocket& socket, const IpHeader& header, IcmpProblem problem, ControlWriter& controls) {
  const auto error = static_cast<uint32_t>(problem.meaning().code);
  Bytes details =
      option_bytes(header.destination == kIpv6Loopback
                       ? sock_extended_err{error, SO_EE_ORIGIN_ICMP6, ICMP6_DST_UNREACH, ICMP6_DST_UNREACH_NOPORT}
                       : sock_extended_err{error, SO_EE_ORIGIN_ICMP, problem.type, problem.code, 0, problem.mtu});
  append(details, socket.name({header.source}).bytes());
  controls.add(errors_option(socket).level, errors_option(socket).name, details);
}

}  // namespace simclock::kernel
