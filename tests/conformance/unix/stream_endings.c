// Each direction shuts by itself, and closing with unread data resets the peer.

#include "sockets.h"

int main(void) {
  int pair[2];
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, pair), 0);
  put(pair[0], "one ");
  put(pair[0], "two");
  CHECK_EQ(shutdown(pair[0], SHUT_WR), 0);
  CHECK_EQ(events_now(pair[1]), POLLIN | POLLOUT | POLLRDHUP);
  expect(pair[1], "one two");
  expect(pair[1], "");
  CHECK_ERRNO(send(pair[0], "x", 1, MSG_NOSIGNAL), EPIPE);
  put(pair[1], "never read");
  close(pair[0]);
  CHECK_EQ(events_now(pair[1]), POLLIN | POLLOUT | POLLRDHUP | POLLHUP | POLLERR);
  CHECK_EQ(get_option(pair[1], SOL_SOCKET, SO_ERROR), ECONNRESET);
  catch_signal(SIGPIPE, 0);
  CHECK_ERRNO(send(pair[1], "x", 1, 0), EPIPE);
  CHECK_EQ(signals_caught, 1);
}
