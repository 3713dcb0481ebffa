// A guest's name resolves to eth0's address, and back. Other names do not exist.
// guest-only: a host's names are its own affair

#include <ifaddrs.h>
#include <netdb.h>

#include "sockets.h"

int main(void) {
  char name[256];
  CHECK_EQ(gethostname(name, sizeof name), 0);
  struct addrinfo* found = NULL;
  CHECK_EQ(getaddrinfo(name, NULL, &(struct addrinfo){.ai_socktype = SOCK_STREAM}, &found), 0);
  CHECK(found->ai_family == AF_INET && found->ai_next == NULL);

  struct ifaddrs* entry = NULL;
  CHECK_EQ(getifaddrs(&entry), 0);
  while (strcmp(entry->ifa_name, "eth0") != 0 || entry->ifa_addr->sa_family != AF_INET) {
    entry = entry->ifa_next;
  }
  CHECK(memcmp(entry->ifa_addr, found->ai_addr, found->ai_addrlen) == 0);

  char reverse[256];
  CHECK_EQ(getnameinfo(found->ai_addr, found->ai_addrlen, reverse, sizeof reverse, NULL, 0, NI_NAMEREQD), 0);
  CHECK(strcmp(reverse, name) == 0);
  const int64_t start = now_ns();
  CHECK_EQ(getaddrinfo("no-such-guest", NULL, NULL, &found), EAI_NONAME);
  CHECK(now_ns() - start < 5 * MS);
}
