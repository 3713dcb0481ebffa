// The error from a closed port comes in IPv6's form, and says which version of ICMP brought it.

#include "ipv6.h"
// This one needs struct timespec first.
#include <linux/errqueue.h>

static void check_refused(const char* host, int level, int option, int origin, int type, int code) {
  // The port is held by a socket that takes datagrams from itself alone.
  const int holder = new_bound6(SOCK_DGRAM, host);
  CHECK_EQ(connect6(holder, host, port_of(holder)), 0);
  const int fd = new_connected6(SOCK_DGRAM, host, port_of(holder));
  set_option(fd, level, option, 1);
  CHECK_EQ(write(fd, "x", 1), 1);
  struct Message message;
  CHECK_ERRNO(receive_message(fd, &message, 0), ECONNREFUSED);
  CHECK_EQ(receive_message(fd, &message, MSG_ERRQUEUE), 1);
  CHECK(is_host(&message.from6.sin6_addr, host));
  const struct sock_extended_err* error = control_in(&message, IPPROTO_IPV6, IPV6_RECVERR);
  CHECK(error->ee_errno == ECONNREFUSED && error->ee_origin == origin);
  CHECK(error->ee_type == type && error->ee_code == code);
  CHECK(is_host(&((const struct sockaddr_in6*)SO_EE_OFFENDER(error))->sin6_addr, host));
}

int main(void) {
  check_refused("::1", IPPROTO_IPV6, IPV6_RECVERR, SO_EE_ORIGIN_ICMP6, 1, 4);
  check_refused(MAPPED_LOOPBACK, IPPROTO_IP, IP_RECVERR, SO_EE_ORIGIN_ICMP, 3, 3);
}
