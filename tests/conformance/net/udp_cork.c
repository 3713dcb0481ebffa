// MSG_MORE and UDP_CORK gather writes into one datagram.

#include <netinet/udp.h>

#include "sockets.h"

int main(void) {
  const int receiver = new_bound(SOCK_DGRAM, INADDR_LOOPBACK);
  const int sender = new_connected(SOCK_DGRAM, INADDR_LOOPBACK, port_of(receiver));
  CHECK_EQ(send(sender, "one ", 4, MSG_MORE), 4);
  put(sender, "whole");
  expect(receiver, "one whole");

  set_option(sender, IPPROTO_UDP, UDP_CORK, 1);
  put(sender, "and ");
  put(sender, "another");
  set_option(sender, IPPROTO_UDP, UDP_CORK, 0);
  expect(receiver, "and another");
}
