// The largest datagram arrives whole; one byte more is refused.

#include "peers.h"

static unsigned char bytes[65508];

static void server(void) {
  CHECK_EQ(read(announce_udp_socket(), bytes, sizeof bytes), 65507);
  for (size_t index = 0; index < 65507; ++index) {
    CHECK_EQ(bytes[index], index % 251);
  }
}

static void client(void) {
  const int fd = connect_to_server(SOCK_DGRAM);
  for (size_t index = 0; index < sizeof bytes; ++index) {
    bytes[index] = index % 251;
  }
  CHECK_ERRNO(write(fd, bytes, 65508), EMSGSIZE);
  CHECK_EQ(write(fd, bytes, 65507), 65507);
}
