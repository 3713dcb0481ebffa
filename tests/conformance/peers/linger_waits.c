// A lingering close waits for its data to be taken, but only so long. The data still arrives.

#include "peers.h"

static char bytes[65536];

static void server(void) {
  const int fd = accept_client();
  int sent = 0;
  while (poll_one(fd, POLLOUT, 2000) != 0) {
    sent += send(fd, bytes, sizeof bytes, MSG_DONTWAIT);
  }
  CHECK_EQ(setsockopt(fd, SOL_SOCKET, SO_LINGER, &(struct linger){1, 1}, sizeof(struct linger)), 0);
  const int64_t start = now_ns();
  CHECK_EQ(close(fd), 0);
  CHECK(now_ns() - start >= 990 * MS);
  tell(sent);
}

static void client(void) {
  const int fd = connect_to_server(SOCK_STREAM);
  int missing = hear();
  for (ssize_t got; (got = read(fd, bytes, sizeof bytes)) > 0;) {
    missing -= got;
  }
  CHECK_EQ(missing, 0);
}
