#include "guest/kernel/net/inet/group_memberships.h"

#include <netinet/in.h>

#include "guest/kernel/net/ip/interfaces.h"
#include "guest/kernel/net/socket/socket.h"

namespace simclock::kernel {
namespace {

constexpr size_t kMostMemberships = 20;  // net.ipv4.igmp_max_memberships

Result<Ipv4Address> group_in(int name, ByteView value) {
  if (name == IP_ADD_MEMBERSHIP || name == IP_DROP_MEMBERSHIP) {
    return Ipv4Address{ntohl(TRY(option_value<ip_mreq>(value)).imr_multiaddr.s_addr)};
  }
  const auto request = TRY(option_value<group_req>(value));
  return Ipv4Address{ntohl(load<sockaddr_in>(bytes_of(request.gr_group).data()).sin_addr.s_addr)};
}

}  // namespace

bool GroupMemberships::is_own_option(int level, int name) {
  const bool is_general = name == MCAST_JOIN_GROUP || name == MCAST_LEAVE_GROUP;
  return (level == SOL_IP && (is_general || name == IP_ADD_MEMBERSHIP || name == IP_DROP_MEMBERSHIP)) ||
         (level == SOL_IPV6 && (is_general || name == IPV6_JOIN_GROUP || name == IPV6_LEAVE_GROUP));
}

Status GroupMemberships::set_option(int level, int name, ByteView value) {
  if (level == SOL_IPV6) {
    return Errno{ENODEV};  // No interface has IPv6 multicast.
  }
  const Ipv4Address group = TRY(group_in(name, value));
  if (name == IP_DROP_MEMBERSHIP || name == MCAST_LEAVE_GROUP) {
    if (!contains(group)) {
      return Errno{EADDRNOTAVAIL};
    }
    groups_.erase(std::ranges::find(groups_, group));
    return {};
  }
  if (!is_multicast(group) || groups_.size() >= kMostMemberships) {
    return Errno{is_multicast(group) ? ENOBUFS : EINVAL};
  }
  groups_.push_back(group);
  return {};
}

}  // namespace simclock::kernel
