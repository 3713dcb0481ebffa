// A connect to a listener with a full queue, ended by shutdown or by its count of SYNs.
#include <netinet/tcp.h>

#include "readiness.h"
#include "sockets.h"

int main(void) {
  const int listener = new_listener(INADDR_LOOPBACK, 0);
  const int first = new_connected(SOCK_STREAM, INADDR_LOOPBACK, port_of(listener));
  await_events(listener, POLLIN);

  const int fd = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  CHECK_ERRNO(connect_to(fd, INADDR_LOOPBACK, port_of(listener)), EINPROGRESS);
  CHECK_EQ(shutdown(fd, SHUT_RDWR), 0);
  CHECK_EQ(poll_one(fd, 0, 0), POLLERR | POLLHUP);
  CHECK_EQ(get_option(fd, SOL_SOCKET, SO_ERROR), ECONNRESET);
  CHECK_EQ(poll_one(fd, 0, 0), POLLHUP);

  const struct sockaddr nowhere = {.sa_family = AF_UNSPEC};
  const int impatient = socket(AF_INET, SOCK_STREAM, 0);
  set_option(impatient, SOL_TCP, TCP_SYNCNT, 1);
  const int64_t start = now_ns();
  CHECK_ERRNO(connect_to(impatient, INADDR_LOOPBACK, port_of(listener)), ETIMEDOUT);
  const int64_t waited = now_ns() - start;
  CHECK(waited >= 2900 * MS && waited <= 3000 * MS + slack_ns());

  CHECK_EQ(connect(first, ADDRESS(nowhere)), 0);
  CHECK_ERRNO(send(first, "x", 1, MSG_NOSIGNAL), ECONNRESET);
  CHECK_ERRNO(send(first, "x", 1, MSG_NOSIGNAL), EPIPE);
}
