// There is no outside world and no IPv6 beyond ::1, and a program learns so at once.
// guest-only: a host has both

#include "ipv6.h"

int main(void) {
  const in_addr_t outside = 0xc0000201;  // Reserved for documentation.
  CHECK_ERRNO(connect6(socket(AF_INET6, SOCK_STREAM, 0), "2001:db8::1", 80), ENETUNREACH);
  CHECK_ERRNO(connect6(socket(AF_INET6, SOCK_DGRAM, 0), "2001:db8::1", 53), ENETUNREACH);
  CHECK_ERRNO(connect_to(socket(AF_INET, SOCK_STREAM, 0), outside, 80), ENETUNREACH);

  const int fd = new_connected(SOCK_DGRAM, outside, 53);
  const in_addr_t own = ntohl(local_address(fd).sin_addr.s_addr);
  CHECK(own != INADDR_ANY && own != INADDR_LOOPBACK);
  CHECK_ERRNO(write(fd, "x", 1), ENETUNREACH);
  CHECK_ERRNO(connect_to(socket(AF_INET, SOCK_STREAM, 0), own + 1000, 80), EHOSTUNREACH);
}
