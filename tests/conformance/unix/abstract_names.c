// A socket bound to no name gets an abstract one, which its receivers see and which goes with it.

#include <sys/un.h>

#include "sockets.h"

int main(void) {
  const int fd = socket(AF_UNIX, SOCK_DGRAM, 0);
  struct sockaddr_un name = {.sun_family = AF_UNIX};
  CHECK_EQ(bind(fd, (struct sockaddr*)&name, sizeof name.sun_family), 0);
  socklen_t size = sizeof name;
  CHECK_EQ(getsockname(fd, (struct sockaddr*)&name, &size), 0);
  CHECK(size == 8 && name.sun_path[0] == 0);

  struct Message message;
  CHECK_EQ(sendto(fd, "self", 4, 0, (struct sockaddr*)&name, size), 4);
  CHECK_EQ(receive_message(fd, &message, 0), 4);
  CHECK(message.header.msg_namelen == size && memcmp(&message.from, &name, size) == 0);

  const int other = socket(AF_UNIX, SOCK_DGRAM, 0);
  CHECK_ERRNO(bind(other, (struct sockaddr*)&name, size), EADDRINUSE);
  close(fd);
  CHECK_ERRNO(sendto(other, "x", 1, 0, (struct sockaddr*)&name, size), ECONNREFUSED);
}
