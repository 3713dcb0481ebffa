#include "guest/kernel/net/netlink/route_requests.h"

#include <linux/if_link.h>
#include <linux/rtnetlink.h>
#include <netinet/in.h>

#include "base/result.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/netlink/messages.h"
#include "guest/kernel/net/socket/socket_address.h"

namespace simclock::kernel {
namespace {

using netlink::Reply;
using netlink::Request;

constexpr uint8_t kOperationalStateUnknown = 0, kOperationalStateUp = 6;

void add_link(Reply& reply, const IpLayer& ip, const Interface& interface) {
  reply.begin(RTM_NEWLINK,
              bytes_of(ifinfomsg{
                  .ifi_type = interface.hardware_type, .ifi_index = interface.index, .ifi_flags = interface.flags}));
  auto broadcast = interface.hardware_address;
  broadcast.fill(interface.is_loopback() ? 0 : 0xff);
  reply.attribute(IFLA_IFNAME, interface.name);
  reply.attribute(IFLA_TXQLEN, bytes_of(kTransmitQueueLength));
  reply.attribute(IFLA_OPERSTATE, bytes_of(interface.is_loopback() ? kOperationalStateUnknown : kOperationalStateUp));
  reply.attribute(IFLA_MTU, bytes_of(interface.mtu));
  reply.attribute(IFLA_ADDRESS, interface.hardware_address);
  reply.attribute(IFLA_BROADCAST, broadcast);
  const InterfaceTraffic in = interface.is_loopback() ? ip.looped : ip.received;
  const InterfaceTraffic out = interface.is_loopback() ? ip.looped : ip.sent;
  reply.attribute(IFLA_STATS64, bytes_of(rtnl_link_stats64{in.packets, out.packets, in.bytes, out.bytes}));
}

void add_address(Reply& reply, const Interface& interface) {
  const uint8_t scope = interface.is_loopback() ? RT_SCOPE_HOST : RT_SCOPE_UNIVERSE;
  reply.begin(RTM_NEWADDR, bytes_of(ifaddrmsg{.ifa_family = AF_INET,
                                              .ifa_prefixlen = kPrefixBits,
                                              .ifa_flags = IFA_F_PERMANENT,
                                              .ifa_scope = scope,
                                              .ifa_index = static_cast<uint32_t>(interface.index)}));
  reply.attribute(IFA_ADDRESS, interface.address);
  reply.attribute(IFA_LOCAL, interface.address);
  if (!interface.is_loopback()) {
    reply.attribute(IFA_BROADCAST, broadcast_of(interface.address));
  }
  reply.attribute(IFA_LABEL, interface.name);
}

void add_ipv6_loopback(Reply& reply) {
  reply.begin(RTM_NEWADDR, bytes_of(ifaddrmsg{AF_INET6, 128, IFA_F_PERMANENT, RT_SCOPE_HOST, kLoopbackIndex}));
  reply.attribute(IFA_ADDRESS, bytes_of(in6addr_loopback));
}

void add_route(Reply& reply, const Interface& interface, Ipv4Address destination, uint8_t prefix_bits) {
  const uint8_t type = interface.is_loopback() ? RTN_LOCAL : RTN_UNICAST;
  reply.begin(RTM_NEWROUTE, bytes_of(rtmsg{.rtm_family = AF_INET,
                                           .rtm_dst_len = prefix_bits,
                                           .rtm_table = RT_TABLE_MAIN,
                                           .rtm_protocol = RTPROT_KERNEL,
                                           .rtm_scope = RT_SCOPE_LINK,
                                           .rtm_type = type}));
  reply.attribute(RTA_TABLE, bytes_of(uint32_t{RT_TABLE_MAIN}));
  if (prefix_bits > 0) {
    reply.attribute(RTA_DST, destination);
  }
  reply.attribute(RTA_PREFSRC, interface.address);
  reply.attribute(RTA_OIF, bytes_of(interface.index));
}

// All routes that a dump lists are alike in what a filter can ask for.
bool admits_routes(const Request<rtmsg>& filter) {
  const auto number = [&](uint16_t type, uint32_t otherwise) {
    const ByteView value = filter.attribute(type);
    return value.size() == sizeof(uint32_t) ? load<uint32_t>(value.data()) : otherwise;
  };
  const rtmsg& fixed = filter.fixed;
  return fixed.rtm_flags == 0 && admits(fixed.rtm_protocol, RTPROT_KERNEL) && admits(fixed.rtm_type, RTN_UNICAST) &&
         admits(number(RTA_TABLE, fixed.rtm_table), RT_TABLE_MAIN) && admits(number(RTA_OIF, 0), kEthernetIndex);
}

bool is_valid_filter(const rtmsg& filter) {
  return filter.rtm_dst_len == 0 && filter.rtm_src_len == 0 && filter.rtm_tos == 0 && filter.rtm_scope == 0;
}

// Of anything else, such as neighbours or rules, there is none.
void dump(Reply& reply, const IpLayer& ip, uint16_t type, ByteView body, bool is_strict) {
  const uint32_t only = is_strict && type == RTM_GETADDR ? Request<ifaddrmsg>(body).fixed.ifa_index : 0;
  const uint8_t family = Request<rtgenmsg>(body).fixed.rtgen_family;
  const bool wants_ipv4 = family == AF_UNSPEC || family == AF_INET;
  for (const Interface& interface : interfaces_of(ip.address())) {
    if (type == RTM_GETLINK) {
      add_link(reply, ip, interface);
    } else if (type == RTM_GETADDR && wants_ipv4 && admits(only, interface.index)) {
      add_address(reply, interface);
    } else if (type == RTM_GETROUTE && wants_ipv4 && !interface.is_loopback() &&
               (!is_strict || admits_routes(Request<rtmsg>(body)))) {
      add_route(reply, interface, kAnyAddress, 0);
      add_route(reply, interface, network_of(ip.address()), kPrefixBits);
    }
  }
  if (type == RTM_GETADDR && (family == AF_UNSPEC || family == AF_INET6) && admits(only, kLoopbackIndex)) {
    add_ipv6_loopback(reply);
  }
}

Status get_link(Reply& reply, const IpLayer& ip, const Request<ifinfomsg>& request) {
  const std::string_view name = text_before_nul(request.attribute(IFLA_IFNAME));
  for (const Interface& interface : interfaces_of(ip.address())) {
    if (interface.index == request.fixed.ifi_index || interface.name == name) {
      add_link(reply, ip, interface);
      return {};
    }
  }
  return Errno{ENODEV};
}

Status get_route(Reply& reply, const IpLayer& ip, const Request<rtmsg>& request) {
  const ByteView wanted = request.attribute(RTA_DST);
  if (wanted.size() != sizeof(in_addr)) {
    return Errno{ENETUNREACH};
  }
  const Ipv4Address destination{ntohl(load<uint32_t>(wanted.data()))};
  const auto [loopback, ethernet] = interfaces_of(ip.address());
  add_route(reply, is_loopback(destination) ? loopback : ethernet, destination, 32);
  return {};
}

Status get_one(Reply& reply, const IpLayer& ip, uint16_t type, ByteView body) {
  switch (type) {
    case RTM_GETLINK:
      return get_link(reply, ip, Request<ifinfomsg>(body));
    case RTM_GETROUTE:
      return get_route(reply, ip, Request<rtmsg>(body));
    default:
      return type < RTM_BASE ? Status{} : Errno{EOPNOTSUPP};
  }
}

// Types come in fours: new, delete, get and set.
bool only_reads(uint16_t type) { return type < RTM_BASE || type % 4 == RTM_GETLINK % 4; }

}  // namespace

std::list<Bytes> answer_route_request(const IpLayer& ip, const netlink::Asker& asker, ByteView request) {
  const auto header = load<nlmsghdr>(request.data());
  const ByteView body = request.subspan(sizeof header);
  const bool is_dump = only_reads(header.nlmsg_type) && (header.nlmsg_flags & NLM_F_DUMP) != 0;
  Reply reply(asker, request, is_dump);
  if (is_dump && asker.is_strict && header.nlmsg_type == RTM_GETROUTE && !is_valid_filter(Request<rtmsg>(body).fixed)) {
    return reply.refuse_dump({EINVAL}, "Invalid values in header for FIB dump request");
  }
  if (is_dump) {
    dump(reply, ip, header.nlmsg_type, body, asker.is_strict);
    return reply.finish({});
  }
  return reply.finish(only_reads(header.nlmsg_type) ? get_one(reply, ip, header.nlmsg_type, body) : Errno{EPERM});
}

}  // namespace simclock::kernel
