#pragma once

#include <algorithm>
#include <vector>

#include "base/bytes.h"
#include "base/packet.h"
#include "base/result.h"

namespace simclock::kernel {

// The IPv4 multicast groups that a socket has joined. The interface makes no difference, since a group's packets come
// only from the guest itself.
class GroupMemberships {
 public:
  static bool is_own_option(int level, int name);
  Status set_option(int level, int name, ByteView value);

  [[nodiscard]] bool contains(Ipv4Address group) const { return std::ranges::count(groups_, group) > 0; }

 private:
  std::vector<Ipv4Address> groups_;  // One for each interface that it was joined on.
};

}  // namespace simclock::kernel
