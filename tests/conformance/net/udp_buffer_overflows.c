// What does not fit a socket's buffer is dropped, and the earliest datagrams are kept.

#include "sockets.h"

int main(void) {
  const int receiver = new_bound(SOCK_DGRAM | SOCK_NONBLOCK, INADDR_LOOPBACK);
  const int sender = new_connected(SOCK_DGRAM, INADDR_LOOPBACK, port_of(receiver));
  set_option(receiver, SOL_SOCKET, SO_RCVBUF, 50000);
  int datagram[250] = {0};
  for (; datagram[0] < 200; ++datagram[0]) {
    CHECK_EQ(write(sender, datagram, sizeof datagram), sizeof datagram);
  }
  sleep_ms(50);
  int count = 0;
  for (; read(receiver, datagram, sizeof datagram) > 0; ++count) {
    CHECK_EQ(datagram[0], count);
  }
  CHECK(count >= 40 && count <= 50);
}
