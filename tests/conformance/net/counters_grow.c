// /sys/class/net and /proc/net/snmp count what is sent.

#include "files.h"
#include "sockets.h"

static long looped_bytes(void) { return atol(text_of("/sys/class/net/lo/statistics/tx_bytes")); }

int main(void) {
  const long before = looped_bytes();
  const int fd = socket(AF_INET, SOCK_DGRAM, 0);
  struct sockaddr_in own = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  CHECK_EQ(bind(fd, (struct sockaddr*)&own, sizeof own), 0);
  CHECK_EQ(getsockname(fd, (struct sockaddr*)&own, &(socklen_t){sizeof own}), 0);
  char payload[1000] = {0};
  CHECK_EQ(sendto(fd, payload, sizeof payload, 0, (struct sockaddr*)&own, sizeof own), sizeof payload);
  CHECK_EQ(read(fd, payload, sizeof payload), sizeof payload);
  CHECK(looped_bytes() - before > 1000);
  CHECK(strstr(text_of("/proc/net/snmp"), in_guest() ? "Ip: 2 64 1 0 0 0 0 0 1 1 " : "InReceives") != NULL);
  return 0;
}
