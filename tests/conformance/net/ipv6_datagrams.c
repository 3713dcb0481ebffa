// A UDP socket on :: hears both versions, learns where each datagram was sent, and can answer from there.

#include "ipv6.h"

// Sends the message back with the first of its control messages, which is IPV6_PKTINFO.
static void echo(int fd, struct Message* message) {
  message->part.iov_len = 1;
  message->header.msg_controllen = CMSG_SPACE(sizeof(struct in6_pktinfo));
  CHECK_EQ(sendmsg(fd, &message->header, 0), 1);
}

static void check_exchange(int server, int client, const char* from, const char* to, struct Message* message) {
  CHECK_EQ(write(client, "x", 1), 1);
  CHECK_EQ(receive_message(server, message, MSG_PEEK), 1);
  CHECK(is_host(&message->from6.sin6_addr, from) && ntohs(message->from6.sin6_port) == port_of(client));
  const struct in6_pktinfo* info = control_in(message, IPPROTO_IPV6, IPV6_PKTINFO);
  CHECK(is_host(&info->ipi6_addr, to) && info->ipi6_ifindex == 1);
  echo(server, message);
  CHECK_EQ(receive_message(client, message, 0), 1);
  CHECK_EQ(receive_message(server, message, 0), 1);
}

int main(void) {
  struct Message message;
  const int server = new_bound6(SOCK_DGRAM, "::");
  set_option(server, IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
  set_option(server, IPPROTO_IPV6, IPV6_RECVHOPLIMIT, 1);
  set_option(server, IPPROTO_IPV6, IPV6_RECVTCLASS, 1);
  set_option(server, IPPROTO_IP, IP_RECVTTL, 1);

  const int four = new_connected(SOCK_DGRAM, INADDR_LOOPBACK + 1, port_of(server));
  set_option(four, IPPROTO_IP, IP_TTL, 9);
  check_exchange(server, four, MAPPED_LOOPBACK, "::ffff:127.0.0.2", &message);
  CHECK_EQ(*(int*)control_in(&message, IPPROTO_IP, IP_TTL), 9);

  const int six = new_connected6(SOCK_DGRAM, "::1", port_of(server));
  set_option(six, IPPROTO_IPV6, IPV6_UNICAST_HOPS, 7);
  set_option(six, IPPROTO_IPV6, IPV6_TCLASS, 32);
  check_exchange(server, six, "::1", "::1", &message);
  CHECK_EQ(*(int*)control_in(&message, IPPROTO_IPV6, IPV6_HOPLIMIT), 7);
  CHECK_EQ(*(int*)control_in(&message, IPPROTO_IPV6, IPV6_TCLASS), 32);
  set_option(six, IPPROTO_IPV6, IPV6_UNICAST_HOPS, -1);
  CHECK_EQ(get_option(six, IPPROTO_IPV6, IPV6_UNICAST_HOPS), 64);

  const int plain = new_socket6(SOCK_DGRAM, 0);
  CHECK_EQ(connect_to(plain, INADDR_LOOPBACK, port_of(server)), 0);
  CHECK(has_ends(plain, MAPPED_LOOPBACK, MAPPED_LOOPBACK));
}
