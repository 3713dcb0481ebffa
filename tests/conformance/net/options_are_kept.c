// Options read back as set, are checked, and pass from a listener to its connections.

#include "sockets.h"

int main(void) {
  const int listener = new_listener(INADDR_LOOPBACK, 1);
  CHECK_EQ(get_option(listener, SOL_SOCKET, SO_TYPE), SOCK_STREAM);
  CHECK_EQ(get_option(listener, SOL_SOCKET, SO_PROTOCOL), IPPROTO_TCP);
  set_option(listener, SOL_SOCKET, SO_KEEPALIVE, 5);
  set_option(listener, SOL_SOCKET, SO_RCVBUF, 50000);
  set_option(listener, IPPROTO_TCP, TCP_KEEPIDLE, 30);
  set_option(listener, IPPROTO_TCP, TCP_NODELAY, 1);
  CHECK_EQ(setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, "reno", 4), 0);
  CHECK_ERRNO(setsockopt(listener, IPPROTO_TCP, TCP_CONGESTION, "nothing", 7), ENOENT);
  CHECK_ERRNO(setsockopt(listener, IPPROTO_TCP, TCP_KEEPCNT, &(int){0}, sizeof(int)), EINVAL);
  CHECK_ERRNO(setsockopt(listener, IPPROTO_TCP, TCP_NODELAY, "", 1), EINVAL);

  new_connected(SOCK_STREAM, INADDR_LOOPBACK, port_of(listener));
  const int fd = accept4(listener, NULL, NULL, SOCK_NONBLOCK);
  CHECK(fcntl(fd, F_GETFL) & O_NONBLOCK);
  CHECK_EQ(get_option(fd, SOL_SOCKET, SO_KEEPALIVE), 1);
  CHECK_EQ(get_option(fd, SOL_SOCKET, SO_RCVBUF), 100000);
  CHECK_EQ(get_option(fd, IPPROTO_TCP, TCP_KEEPIDLE), 30);
  CHECK_EQ(get_option(fd, IPPROTO_TCP, TCP_NODELAY), 1);
  char name[16];
  socklen_t size = sizeof name;
  CHECK(getsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, name, &size) == 0 && strcmp(name, "reno") == 0);
  struct tcp_info info;
  size = sizeof info;
  CHECK(getsockopt(fd, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 && info.tcpi_state == TCP_ESTABLISHED);
}
