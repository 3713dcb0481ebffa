// SO_RCVTIMEO ends read, recv and accept, and keeps SA_RESTART from restarting them.

#include "sockets.h"

static void set_timeout(int fd, struct timeval timeout) {
  CHECK_EQ(setsockopt(fd, SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout), 0);
}

int main(void) {
  char byte;
  const int listener = new_listener(INADDR_LOOPBACK, 1);
  const int fd = new_bound(SOCK_DGRAM, INADDR_LOOPBACK);
  set_timeout(listener, (struct timeval){0, 20000});
  set_timeout(fd, (struct timeval){0, 20000});
  const int64_t start = now_ns();
  CHECK_ERRNO(accept(listener, NULL, NULL), EAGAIN);
  CHECK_ERRNO(read(fd, &byte, 1), EAGAIN);
  CHECK_ERRNO(recv(fd, &byte, 1, 0), EAGAIN);
  CHECK(now_ns() - start >= 45 * MS);

  set_timeout(fd, (struct timeval){60, 0});
  catch_signal(SIGALRM, SA_RESTART);
  interrupt_every_ms(10);
  CHECK_ERRNO(recv(fd, &byte, 1, 0), EINTR);
}
