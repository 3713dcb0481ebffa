// What a TCP socket answers before it has a connection.

#include "sockets.h"

int main(void) {
  char byte;
  struct sockaddr_in peer;
  socklen_t size = sizeof peer;
  const int fd = socket(AF_INET, SOCK_STREAM, 0);
  CHECK_EQ(events_now(fd), POLLOUT | POLLHUP);
  CHECK_EQ(port_of(fd), 0);
  CHECK_ERRNO(read(fd, &byte, 1), ENOTCONN);
  CHECK_ERRNO(send(fd, "x", 1, MSG_NOSIGNAL), EPIPE);
  CHECK_ERRNO(getpeername(fd, (struct sockaddr*)&peer, &size), ENOTCONN);
  CHECK_ERRNO(accept(fd, NULL, NULL), EINVAL);
  CHECK_ERRNO(shutdown(fd, SHUT_RDWR), ENOTCONN);
  CHECK_ERRNO(listen(epoll_create1(0), 1), ENOTSOCK);

  const int listener = new_listener(INADDR_LOOPBACK, 1);
  CHECK_EQ(events_now(listener), 0);
  CHECK_EQ(get_option(listener, SOL_SOCKET, SO_ACCEPTCONN), 1);
  CHECK_ERRNO(connect_to(listener, INADDR_LOOPBACK, port_of(listener)), EISCONN);
}
