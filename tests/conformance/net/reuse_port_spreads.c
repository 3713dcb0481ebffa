// Listeners that share a port each get some of its connections.

#include "sockets.h"

int main(void) {
  int listeners[2];
  for (int index = 0; index < 2; ++index) {
    listeners[index] = socket(AF_INET, SOCK_STREAM, 0);
    set_option(listeners[index], SOL_SOCKET, SO_REUSEPORT, 1);
    CHECK_EQ(bind_to(listeners[index], INADDR_LOOPBACK, index == 0 ? 0 : port_of(listeners[0])), 0);
    CHECK_EQ(listen(listeners[index], 100), 0);
  }
  for (int count = 0; count < 64; ++count) {
    new_connected(SOCK_STREAM, INADDR_LOOPBACK, port_of(listeners[0]));
  }
  await_events(listeners[0], POLLIN);
  await_events(listeners[1], POLLIN);
}
