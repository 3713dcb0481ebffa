#include "guest/kernel/net/inet/group_memberships.h"

#include <netinet/in.h>

#include "guest/kernel/net/ip/interfaces.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/socket/socket.h"

namespace simclock::kernel {
namespace {

constexpr size_t kMostMemberships = 20;  // net.ipv4.igmp_max_memberships

struct GroupRequest {
  Ipv4Address group;
  InterfaceRequest interface;
};

// An ip_mreq is the start of an ip_mreqn.
Result<GroupRequest> read_membership_request(ByteView value) {
  const auto request = TRY(option_value<ip_mreq>(value));
  const int index = value.size() >= sizeof(ip_mreqn) ? load<ip_mreqn>(value.data()).imr_ifindex : 0;
  return GroupRequest{{ntohl(request.imr_multiaddr.s_addr)}, {index, {ntohl(request.imr_interface.s_addr)}}};
}

Result<GroupRequest> read_request(int name, ByteView value) {
  if (name == IP_ADD_MEMBERSHIP || name == IP_DROP_MEMBERSHIP) {
    return read_membership_request(value);
  }
  const auto request = TRY(option_value<group_req>(value));
  return GroupRequest{{ntohl(load<sockaddr_in>(bytes_of(request.gr_group).data()).sin_addr.s_addr)},
                      {static_cast<int>(request.gr_interface)}};
}

}  // namespace

Result<InterfaceRequest> InterfaceRequest::for_sending(ByteView value) {
  if (value.size() >= sizeof(ip_mreq)) {
    return TRY(read_membership_request(value)).interface;
  }
  return InterfaceRequest{0, {ntohl(TRY(option_value<in_addr>(value)).s_addr)}};
}

Result<int> InterfaceRequest::resolve(const IpLayer& ip) const {
  if (index != 0) {
    return index == kLoopbackIndex || index == kEthernetIndex ? Result<int>(index) : Errno{ENODEV};
  }
  if (!is_empty() && !ip.is_local(address)) {
    return Errno{ENODEV};
  }
  return is_loopback(address) ? kLoopbackIndex : kEthernetIndex;
}

bool GroupMemberships::is_own_option(int level, int name) {
  const bool is_general = name == MCAST_JOIN_GROUP || name == MCAST_LEAVE_GROUP;
  return (level == SOL_IP && (is_general || name == IP_ADD_MEMBERSHIP || name == IP_DROP_MEMBERSHIP)) ||
         (level == SOL_IPV6 && (is_general || name == IPV6_JOIN_GROUP || name == IPV6_LEAVE_GROUP));
}

Status GroupMemberships::set_option(const IpLayer& ip, int level, int name, ByteView value) {
  if (level == SOL_IPV6) {
    return Errno{ENODEV};  // No interface has IPv6 multicast.
  }
  const GroupRequest request = TRY(read_request(name, value));
  const Result<int> interface = request.interface.resolve(ip);
  if (name == IP_DROP_MEMBERSHIP || name == MCAST_LEAVE_GROUP) {
    const auto found = std::ranges::find_if(memberships_, [&](const Membership& held) {
      return held.group == request.group &&
             (request.interface.is_empty() || (interface && held.interface == *interface));
    });
    if (found == memberships_.end()) {
      return Errno{EADDRNOTAVAIL};
    }
    memberships_.erase(found);
    return {};
  }
  if (!is_multicast(request.group)) {
    return Errno{EINVAL};
  }
  const Membership wanted{request.group, TRY(interface)};
  if (contains(wanted) || memberships_.size() >= kMostMemberships) {
    return Errno{contains(wanted) ? EADDRINUSE : ENOBUFS};
  }
  memberships_.push_back(wanted);
  return {};
}

}  // namespace simclock::kernel
