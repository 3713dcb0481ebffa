// UDP_SEGMENT, as an option or a control message, cuts one send into datagrams. QUIC libraries rely on it.

#include <netinet/udp.h>

#include "peers.h"

static void server(void) {
  const int fd = announce_udp_socket();
  const char* datagrams[] = {"abcd", "efgh", "ij", "klm", "nop"};
  for (int index = 0; index < 5; ++index) {
    expect(fd, datagrams[index]);
  }
}

static void client(void) {
  const int fd = connect_to_server(SOCK_DGRAM);
  set_option(fd, IPPROTO_UDP, UDP_SEGMENT, 4);
  put(fd, "abcdefghij");

  const uint16_t size = 3;
  _Alignas(struct cmsghdr) char controls[CMSG_SPACE(sizeof size)] = {0};
  struct msghdr header = {.msg_iov = &(struct iovec){"klmnop", 6},
                          .msg_iovlen = 1,
                          .msg_control = controls,
                          .msg_controllen = sizeof controls};
  *CMSG_FIRSTHDR(&header) = (struct cmsghdr){CMSG_LEN(sizeof size), SOL_UDP, UDP_SEGMENT};
  memcpy(CMSG_DATA(CMSG_FIRSTHDR(&header)), &size, sizeof size);
  CHECK_EQ(sendmsg(fd, &header, 0), 6);
}
