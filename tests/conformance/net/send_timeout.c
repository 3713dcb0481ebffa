// A send that nothing wakes ends with EAGAIN at SO_SNDTIMEO, even if a little room has come meanwhile.
#include <netinet/tcp.h>

#include "readiness.h"
#include "sockets.h"

int main(void) {
  static char block[1 << 16];
  const int listener = new_listener(INADDR_LOOPBACK, 1);
  const int client = new_connected(SOCK_STREAM, INADDR_LOOPBACK, port_of(listener));
  const int server = accept(listener, NULL, NULL);
  set_option(client, SOL_TCP, TCP_NODELAY, 1);
  set_option(server, SOL_SOCKET, SO_RCVBUF, 1 << 18);
  set_option(client, SOL_SOCKET, SO_SNDBUF, 1 << 18);
  while (send(client, block, sizeof block, MSG_DONTWAIT) > 0) {
    sleep_ms(10);
  }
  const struct timeval patience = {.tv_usec = 500000};
  CHECK_EQ(setsockopt(client, SOL_SOCKET, SO_SNDTIMEO, &patience, sizeof patience), 0);
  const int64_t start = now_ns();
  const ssize_t sent = send(client, block, 1, 0);
  // A real machine may have made room before the call.
  CHECK(now_ns() - start < 490 * MS ? sent == 1 && !in_guest() : sent == -1 && errno == EAGAIN);
}
