// The two versions share a port only if the IPv6 socket keeps to its own, and then each gets its own connections.

#include "ipv6.h"

static void check_sharing(void) {
  const int four = new_bound6(SOCK_STREAM, "::ffff:0.0.0.0");
  const int port = port_of(four);
  CHECK(has_ends(four, "::ffff:0.0.0.0", NULL));
  CHECK_EQ(listen(four, 1), 0);
  CHECK_ERRNO(connect6(new_socket6(SOCK_STREAM, 0), "::1", port), ECONNREFUSED);
  CHECK_ERRNO(bind6(new_socket6(SOCK_STREAM, 0), "::", port), EADDRINUSE);
  CHECK_ERRNO(bind_to(socket(AF_INET, SOCK_STREAM, 0), INADDR_LOOPBACK, port), EADDRINUSE);

  new_connected(SOCK_STREAM, INADDR_LOOPBACK, port);
  const int six = new_socket6(SOCK_STREAM, 1);
  CHECK_EQ(bind6(six, "::", port), 0);
  CHECK_EQ(listen(six, 1), 0);
  new_connected6(SOCK_STREAM, "::1", port);
  CHECK(has_ends(accept(four, NULL, NULL), MAPPED_LOOPBACK, MAPPED_LOOPBACK));
  CHECK(has_ends(accept(six, NULL, NULL), "::1", "::1"));
  close(four);
  CHECK_ERRNO(connect_to(socket(AF_INET, SOCK_STREAM, 0), INADDR_LOOPBACK, port), ECONNREFUSED);
}

int main(void) {
  check_sharing();
  const int both = new_bound6(SOCK_DGRAM, "::");
  CHECK_ERRNO(bind_to(socket(AF_INET, SOCK_DGRAM, 0), INADDR_ANY, port_of(both)), EADDRINUSE);
  CHECK_ERRNO(bind6(new_socket6(SOCK_DGRAM, 0), "::1", port_of(both)), EADDRINUSE);
  const int on = 1;
  CHECK_ERRNO(setsockopt(both, IPPROTO_IPV6, IPV6_V6ONLY, &on, sizeof on), EINVAL);
  CHECK_EQ(get_option(both, IPPROTO_IPV6, IPV6_V6ONLY), 0);
  CHECK_EQ(get_option(new_bound6(SOCK_DGRAM, "::1"), IPPROTO_IPV6, IPV6_V6ONLY), 1);
  CHECK_ERRNO(bind6(new_socket6(SOCK_STREAM, 1), MAPPED_LOOPBACK, 0), EINVAL);
  CHECK_ERRNO(bind6(new_socket6(SOCK_STREAM, 0), "2001:db8::1", 0), EADDRNOTAVAIL);
  CHECK_ERRNO(setsockopt(socket(AF_INET, SOCK_STREAM, 0), IPPROTO_IPV6, IPV6_V6ONLY, &on, sizeof on), ENOPROTOOPT);
}
