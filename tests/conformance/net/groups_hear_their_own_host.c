// A multicast or broadcast datagram comes back to each of the sender's own sockets that wants it.

#include "sockets.h"

#define GROUP 0xefff2a2a
#define LOOPBACK_BROADCAST 0x7fffffff

static int new_member(int port) {
  const int fd = socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0);
  set_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  CHECK_EQ(bind_to(fd, INADDR_ANY, port), 0);
  return fd;
}

static int change_membership(int fd, int option) {
  const struct ip_mreq request = {{htonl(GROUP)}, {htonl(INADDR_LOOPBACK)}};
  return setsockopt(fd, IPPROTO_IP, option, &request, sizeof request);
}

static int send_byte(int fd, in_addr_t host, int port, char byte) {
  const struct sockaddr_in address = address_of(host, port);
  return (int)sendto(fd, &byte, 1, 0, ADDRESS(address));
}

static char next_byte(int fd) {
  char byte = 0;
  CHECK_EQ(poll(&(struct pollfd){fd, POLLIN, 0}, 1, 10000), 1);
  CHECK_EQ(read(fd, &byte, 1), 1);
  return byte;
}

int main(void) {
  const int member = new_member(0);
  const int port = port_of(member);
  const int bystander = new_member(port);
  const int particular = new_member(port);
  set_option(particular, IPPROTO_IP, IP_MULTICAST_ALL, 0);
  const int sender = new_bound(SOCK_DGRAM, INADDR_LOOPBACK);
  set_option(sender, IPPROTO_IP, IP_MULTICAST_IF, (int)htonl(INADDR_LOOPBACK));

  CHECK_EQ(change_membership(member, IP_ADD_MEMBERSHIP), 0);
  CHECK_EQ(send_byte(sender, GROUP, port, 'a'), 1);
  CHECK(next_byte(member) == 'a' && next_byte(bystander) == 'a');
  CHECK_EQ(change_membership(member, IP_DROP_MEMBERSHIP), 0);
  CHECK_ERRNO(change_membership(member, IP_DROP_MEMBERSHIP), EADDRNOTAVAIL);
  CHECK_EQ(send_byte(sender, GROUP, port, 'b'), 1);

  CHECK_ERRNO(send_byte(sender, LOOPBACK_BROADCAST, port, 'c'), EACCES);
  set_option(sender, SOL_SOCKET, SO_BROADCAST, 1);
  CHECK_EQ(send_byte(sender, LOOPBACK_BROADCAST, port, 'd'), 1);
  CHECK(next_byte(member) == 'd' && next_byte(bystander) == 'd' && next_byte(particular) == 'd');
}
