// A connected socket hears only its peer, until it is dissolved.

#include "sockets.h"

int main(void) {
  const int fd = new_bound(SOCK_DGRAM, INADDR_LOOPBACK);
  const int peer = new_connected(SOCK_DGRAM, INADDR_LOOPBACK, port_of(fd));
  const int stranger = new_connected(SOCK_DGRAM, INADDR_LOOPBACK, port_of(fd));
  CHECK_ERRNO(write(fd, "x", 1), EDESTADDRREQ);
  CHECK_EQ(connect_to(fd, INADDR_LOOPBACK, port_of(peer)), 0);
  put(stranger, "stranger");
  put(peer, "peer");
  expect(fd, "peer");

  CHECK_EQ(local_address(peer).sin_addr.s_addr, htonl(INADDR_LOOPBACK));
  const struct sockaddr nowhere = {AF_UNSPEC};
  CHECK_EQ(connect(peer, ADDRESS(nowhere)), 0);
  CHECK_EQ(local_address(peer).sin_addr.s_addr, INADDR_ANY);
}
