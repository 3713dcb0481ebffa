#include "guest/kernel/net/socket/interface_ioctls.h"

#include <linux/sockios.h>
#include <net/if.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "guest/kernel/net/inet/inet_address.h"
#include "guest/kernel/net/ip/interfaces.h"
#include "guest/kernel/net/socket/socket_address.h"
#include "guest/machine/user_memory.h"

namespace simclock::kernel {
namespace {

using machine::UserPtr;
using Interfaces = std::array<Interface, 2>;

void put_address(ifreq& request, Ipv4Address address) {
  request.ifr_addr = load<sockaddr>(InetAddress{address}.to_socket_address(AF_INET).bytes().data());
}

void put_name(ifreq& request, const Interface& interface) {
  std::ranges::fill(request.ifr_name, 0);
  interface.name.copy(request.ifr_name, IFNAMSIZ - 1);
}

Status list_interfaces(const Interfaces& interfaces, UserPtr<ifconf> argument) {
  ifconf list = TRY(argument.read());
  const UserPtr<ifreq> entries{reinterpret_cast<uint64_t>(list.ifc_req)};
  const size_t room = std::max(list.ifc_len, 0) / sizeof(ifreq);
  const size_t count = entries ? std::min(room, interfaces.size()) : interfaces.size();
  for (size_t index = 0; entries && index < count; ++index) {
    ifreq entry;
    std::memset(&entry, 0, sizeof entry);
    put_name(entry, interfaces[index]);
    put_address(entry, interfaces[index].address);
    TRY((entries + index).write(entry));
  }
  list.ifc_len = count * sizeof(ifreq);
  return argument.write(list);
}

Status describe(const Interface& interface, uint32_t question, ifreq& answer) {
  switch (question) {
    case SIOCGIFNAME:
      put_name(answer, interface);
      return {};
    case SIOCGIFINDEX:
      answer.ifr_ifindex = interface.index;
      return {};
    case SIOCGIFFLAGS:
      answer.ifr_flags = static_cast<int16_t>(interface.flags);
      return {};
    case SIOCGIFMTU:
      answer.ifr_mtu = interface.mtu;
      return {};
    case SIOCGIFMETRIC:
      answer.ifr_metric = 0;
      return {};
    case SIOCGIFTXQLEN:
      answer.ifr_qlen = kTransmitQueueLength;
      return {};
    case SIOCGIFADDR:
    case SIOCGIFDSTADDR:
      put_address(answer, interface.address);
      return {};
    case SIOCGIFBRDADDR:
      put_address(answer, interface.is_loopback() ? kAnyAddress : broadcast_of(interface.address));
      return {};
    case SIOCGIFNETMASK:
      put_address(answer, {kNetmask});
      return {};
    case SIOCGIFHWADDR:
      answer.ifr_hwaddr = {.sa_family = interface.hardware_type};
      std::ranges::copy(interface.hardware_address, answer.ifr_hwaddr.sa_data);
      return {};
    default:
      return Errno{EOPNOTSUPP};
  }
}

}  // namespace

Status interface_ioctl(Ipv4Address own_address, uint32_t request, uint64_t argument) {
  const Interfaces interfaces = interfaces_of(own_address);
  if (request == SIOCGIFCONF) {
    return list_interfaces(interfaces, {argument});
  }
  if (request < SIOCGIFNAME || request > SIOCETHTOOL) {
    return Errno{ENOTTY};
  }
  const UserPtr<ifreq> place{argument};
  ifreq record = TRY(place.read());
  const std::string_view name = text_before_nul(bytes_of(record.ifr_name));
  const auto* found = request == SIOCGIFNAME ? std::ranges::find(interfaces, record.ifr_ifindex, &Interface::index)
                                             : std::ranges::find(interfaces, name, &Interface::name);
  if (found == interfaces.end()) {
    return Errno{ENODEV};
  }
  TRY(describe(*found, request, record));
  return place.write(record);
}

}  // namespace simclock::kernel
