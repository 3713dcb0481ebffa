// A connected socket gets the error. An unconnected one gets it only with IP_RECVERR.

#include <time.h>
// This one needs struct timespec first.
#include <linux/errqueue.h>

#include "peers.h"

static void server(void) {
  // This keeps the port from other programs, but takes nothing from the client.
  const int fd = new_bound(SOCK_DGRAM, server_host);
  CHECK_EQ(connect_to(fd, server_host, port_of(fd)), 0);
  tell(port_of(fd));
}

static void client(void) {
  const struct sockaddr_in closed = address_of(server_host, hear());
  const int deaf = socket(AF_INET, SOCK_DGRAM, 0);
  const int curious = socket(AF_INET, SOCK_DGRAM, 0);
  const int connected = new_connected(SOCK_DGRAM, server_host, ntohs(closed.sin_port));
  set_option(curious, IPPROTO_IP, IP_RECVERR, 1);
  CHECK_EQ(sendto(deaf, "lost", 4, 0, ADDRESS(closed)), 4);
  CHECK_EQ(sendto(curious, "lost", 4, 0, ADDRESS(closed)), 4);
  put(connected, "lost");

  struct Message message;
  CHECK_ERRNO(receive_message(connected, &message, 0), ECONNREFUSED);
  CHECK_EQ(events_now(deaf), POLLOUT);
  await_events(curious, POLLERR);
  CHECK_EQ(receive_message(curious, &message, MSG_ERRQUEUE), 4);
  CHECK_EQ(message.from.sin_port, closed.sin_port);
  const struct sock_extended_err* error = control_in(&message, IPPROTO_IP, IP_RECVERR);
  CHECK(error->ee_errno == ECONNREFUSED && error->ee_origin == SO_EE_ORIGIN_ICMP);
  CHECK_EQ(events_now(curious), POLLOUT);
}
