// Netlink and the ioctls agree about every interface that has an address.

#include <ifaddrs.h>
#include <net/if.h>

#include "sockets.h"

int main(void) {
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  struct ifaddrs* list = NULL;
  CHECK_EQ(getifaddrs(&list), 0);
  size_t count = 0;
  for (const struct ifaddrs* entry = list; entry != NULL; entry = entry->ifa_next) {
    if (entry->ifa_addr == NULL || entry->ifa_addr->sa_family != AF_INET) {
      continue;
    }
    ++count;
    struct ifreq request = {0};
    strncpy(request.ifr_name, entry->ifa_name, IFNAMSIZ - 1);
    CHECK_EQ(ioctl(fd, SIOCGIFFLAGS, &request), 0);
    CHECK_EQ((uint16_t)request.ifr_flags, (uint16_t)entry->ifa_flags);
    CHECK_EQ(ioctl(fd, SIOCGIFNETMASK, &request), 0);
    CHECK(memcmp(&request.ifr_netmask, entry->ifa_netmask, 8) == 0);
  }
  struct ifconf sizes = {0};
  CHECK_EQ(ioctl(fd, SIOCGIFCONF, &sizes), 0);
  CHECK(count >= 1 && (size_t)sizes.ifc_len == count * sizeof(struct ifreq));
  CHECK_EQ(if_nametoindex("lo"), 1);
  CHECK_EQ(if_nametoindex("nothing"), 0);
}
