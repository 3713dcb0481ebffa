// A datagram can say where and when it came, and what its IP header held.

#include "peers.h"

static void server(void) {
  const int fd = new_bound(SOCK_DGRAM, server_host);
  set_option(fd, IPPROTO_IP, IP_PKTINFO, 1);
  set_option(fd, IPPROTO_IP, IP_RECVTTL, 1);
  set_option(fd, IPPROTO_IP, IP_RECVTOS, 1);
  set_option(fd, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  const int64_t before = clock_ns(CLOCK_REALTIME);
  tell(port_of(fd));

  struct Message message;
  CHECK_EQ(receive_message(fd, &message, 0), 5);
  CHECK_EQ(ntohs(message.from.sin_port), hear());
  CHECK_EQ(((struct in_pktinfo*)control_in(&message, IPPROTO_IP, IP_PKTINFO))->ipi_addr.s_addr, htonl(server_host));
  CHECK_EQ(*(int*)control_in(&message, IPPROTO_IP, IP_TTL), 33);
  CHECK_EQ(*(uint8_t*)control_in(&message, IPPROTO_IP, IP_TOS), 0x10);
  const struct timespec* stamp = control_in(&message, SOL_SOCKET, SCM_TIMESTAMPNS);
  const int64_t came = stamp->tv_sec * 1000 * MS + stamp->tv_nsec;
  CHECK(before <= came && came <= clock_ns(CLOCK_REALTIME));
}

static void client(void) {
  const int fd = connect_to_server(SOCK_DGRAM);
  set_option(fd, IPPROTO_IP, IP_TTL, 33);
  set_option(fd, IPPROTO_IP, IP_TOS, 0x10);
  put(fd, "hello");
  tell(port_of(fd));
}
