// A listener on :: takes IPv4 connections under mapped addresses, and those to ::1.

#include "ipv6.h"

static void check_accepted(int listener, int client, const char* host) {
  struct sockaddr_in6 peer = {0};
  socklen_t size = sizeof peer;
  const int fd = accept(listener, (struct sockaddr*)&peer, &size);
  CHECK(size == sizeof peer && is_host(&peer.sin6_addr, host) && has_ends(fd, host, host));
  CHECK_EQ(ntohs(peer.sin6_port), port_of(client));
  CHECK_EQ(get_option(fd, SOL_SOCKET, SO_DOMAIN), AF_INET6);
  char byte = 0;
  CHECK_EQ(write(client, "x", 1), 1);
  CHECK(read(fd, &byte, 1) == 1 && byte == 'x');
}

int main(void) {
  const int listener = new_bound6(SOCK_STREAM, "::");
  const int port = port_of(listener);
  CHECK_EQ(listen(listener, 1), 0);
  CHECK(has_ends(listener, "::", NULL));
  check_accepted(listener, new_connected(SOCK_STREAM, INADDR_LOOPBACK, port), MAPPED_LOOPBACK);
  check_accepted(listener, new_connected6(SOCK_STREAM, MAPPED_LOOPBACK, port), MAPPED_LOOPBACK);
  check_accepted(listener, new_connected6(SOCK_STREAM, "::1", port), "::1");
  check_accepted(listener, new_connected6(SOCK_STREAM, "::", port), "::1");
  CHECK_ERRNO(connect_to(new_socket6(SOCK_STREAM, 0), INADDR_LOOPBACK, port), EINVAL);
  CHECK_ERRNO(connect6(new_socket6(SOCK_STREAM, 1), MAPPED_LOOPBACK, port), ENETUNREACH);
}
