// A ping socket gets the reply to its request, and a raw socket a copy with the IP header.
// guest-only: a host keeps these sockets from ordinary users

#include <netinet/ip.h>
#include <netinet/ip_icmp.h>

#include "peers.h"

static void server(void) {}

static void client(void) {
  const int raw = socket(AF_INET, SOCK_RAW, IPPROTO_ICMP);
  const int fd = socket(AF_INET, SOCK_DGRAM, IPPROTO_ICMP);
  set_option(raw, SOL_RAW, 1 /* ICMP_FILTER */, 1 << ICMP_ECHO);
  CHECK_EQ(connect_to(fd, server_host, 0), 0);
  struct icmphdr echo = {.type = ICMP_ECHO, .un.echo.sequence = 7};
  CHECK_EQ(write(fd, &echo, sizeof echo), sizeof echo);
  CHECK_EQ(read(fd, &echo, sizeof echo), sizeof echo);
  CHECK(echo.type == ICMP_ECHOREPLY && echo.un.echo.sequence == 7 && ntohs(echo.un.echo.id) == port_of(fd));

  struct {
    struct iphdr ip;
    struct icmphdr icmp;
  } packet;
  CHECK_EQ(read(raw, &packet, sizeof packet), sizeof packet);
  CHECK(packet.ip.saddr == htonl(server_host) && packet.icmp.type == ICMP_ECHOREPLY);
}
