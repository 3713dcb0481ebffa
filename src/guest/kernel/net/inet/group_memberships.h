#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "base/packet.h"
#include "base/result.h"

namespace simclock::kernel {

class IpLayer;

// How a multicast option names an interface: by its index, or else by an address on it.
struct InterfaceRequest {
  int index = 0;
  Ipv4Address address;

  // IP_MULTICAST_IF takes an ip_mreqn, an ip_mreq or an in_addr.
  static Result<InterfaceRequest> for_sending(ByteView value);
  [[nodiscard]] bool is_empty() const { return index == 0 && address == Ipv4Address{}; }
  // Its index. An empty request goes by the default route.
  [[nodiscard]] Result<int> resolve(const IpLayer& ip) const;
};

// The IPv4 multicast groups that a socket has joined.
class GroupMemberships {
 public:
  struct Membership {
    Ipv4Address group;
    int interface = 0;
    bool operator==(const Membership&) const = default;
  };

  static bool is_own_option(int level, int name);
  Status set_option(const IpLayer& ip, int level, int name, ByteView value);

  [[nodiscard]] bool contains(Membership membership) const { return std::ranges::count(memberships_, membership) > 0; }

 private:
  std::vector<Membership> memberships_;
};

}  // namespace simclock::kernel
