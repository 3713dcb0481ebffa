// A write that a reset cuts short gives its count, and leaves the error for the next call.

#include "peers.h"

static char plenty[64 << 20];

static void server(void) {
  for (int way = 0; way < 3; ++way) {
    char byte;
    const int fd = accept_client();
    CHECK_EQ(read(fd, &byte, 1), 1);
    close(fd);
  }
}

static void client(void) {
  for (int way = 0; way < 3; ++way) {
    struct msghdr message = {.msg_iov = &(struct iovec){plenty, sizeof plenty}, .msg_iovlen = 1};
    const int fd = connect_to_server(SOCK_STREAM);
    const ssize_t sent = way == 0   ? write(fd, plenty, sizeof plenty)
                         : way == 1 ? send(fd, plenty, sizeof plenty, 0)
                                    : sendmsg(fd, &message, 0);
    CHECK(sent > 0 && sent < (ssize_t)sizeof plenty);
    CHECK_ERRNO(read(fd, plenty, 1), ECONNRESET);
  }
}
