// Options that read back otherwise than they were set, and those that only root may set.
#include <linux/sockios.h>
#include <netinet/tcp.h>

#include "readiness.h"
#include "sockets.h"

static int kept(int fd, int level, int name, int value) {
  set_option(fd, level, name, value);
  return get_option(fd, level, name);
}

static void numbers(void) {
  const int tcp = socket(AF_INET, SOCK_STREAM, 0);
  const int udp = socket(AF_INET, SOCK_DGRAM, 0);
  CHECK_EQ(kept(tcp, SOL_TCP, TCP_LINGER2, 0), 60);
  CHECK_EQ(kept(tcp, SOL_TCP, TCP_LINGER2, 1000), 120);
  CHECK_EQ(kept(tcp, SOL_TCP, TCP_LINGER2, -5), -1);
  CHECK_EQ(kept(tcp, SOL_TCP, TCP_DEFER_ACCEPT, 5), 7);
  CHECK_EQ(kept(tcp, SOL_TCP, TCP_WINDOW_CLAMP, 1), kept(udp, SOL_SOCKET, SO_RCVBUF, 0) / 2);
  CHECK_EQ(kept(tcp, SOL_IP, IP_TOS, 0xff), 0xfc);
  CHECK_EQ(kept(udp, SOL_IP, IP_TOS, 0x1ff), 0xff);
  CHECK_EQ(kept(udp, SOL_SOCKET, SO_RCVLOWAT, 0), 1);

  char small[2];
  socklen_t size = sizeof small;
  CHECK_EQ(getsockopt(udp, SOL_IP, IP_TTL, small, &size), 0);
  CHECK_EQ(size, 1);
  CHECK_EQ(setsockopt(udp, SOL_IP, IP_TOS, small, 0), 0);
  CHECK_EQ(get_option(udp, SOL_IP, IP_TOS), 0);

  struct sockaddr_in address = address_of(INADDR_LOOPBACK, 0);
  address.sin_family = AF_UNSPEC;
  CHECK_ERRNO(bind(udp, ADDRESS(address)), EAFNOSUPPORT);
}

static void arrival_time_of_the_last_datagram(void) {
  const int fd = new_bound(SOCK_DGRAM, INADDR_LOOPBACK);
  struct timeval stamp;
  CHECK_ERRNO(ioctl(fd, SIOCGSTAMP, &stamp), ENOENT);
  const time_t before = time(NULL);
  put(new_connected(SOCK_DGRAM, INADDR_LOOPBACK, port_of(fd)), "x");
  expect(fd, "x");
  CHECK_EQ(ioctl(fd, SIOCGSTAMP, &stamp), 0);
  CHECK(stamp.tv_sec >= before);
}

static void bytes_left_after_a_read(void) {
  const int listener = new_listener(INADDR_LOOPBACK, 1);
  const int client = new_connected(SOCK_STREAM, INADDR_LOOPBACK, port_of(listener));
  const int server = accept(listener, NULL, NULL);
  set_option(server, SOL_TCP, TCP_INQ, 1);
  struct Message message = {0};
  CHECK_EQ(write(client, &message, sizeof message.data + 5), sizeof message.data + 5);
  CHECK_EQ(receive_message(server, &message, 0), sizeof message.data);
  CHECK_EQ(*(int*)control_in(&message, SOL_TCP, TCP_CM_INQ), 5);
}

int main(void) {
  numbers();
  arrival_time_of_the_last_datagram();
  bytes_left_after_a_read();
  CHECK(geteuid() != 0 || setuid(65534) == 0);
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  const int value = 1 << 26;
  CHECK_ERRNO(setsockopt(fd, SOL_SOCKET, SO_RCVBUFFORCE, &value, sizeof value), EPERM);
  CHECK_ERRNO(setsockopt(fd, SOL_SOCKET, SO_MARK, &value, sizeof value), EPERM);
}
