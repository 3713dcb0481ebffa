// sendmmsg and recvmmsg move several datagrams, and MSG_WAITFORONE does not wait for a full batch.

#include "peers.h"

static char texts[4][8] = {"a", "bb", "ccc", "dddd"};
static struct iovec parts[4];
static struct mmsghdr batch[4];

static void prepare(int whole_buffers) {
  for (int index = 0; index < 4; ++index) {
    parts[index] = (struct iovec){texts[index], whole_buffers ? sizeof texts[index] : strlen(texts[index])};
    batch[index].msg_hdr = (struct msghdr){.msg_iov = &parts[index], .msg_iovlen = 1};
  }
}

static void server(void) {
  const int fd = announce_udp_socket();
  prepare(1);
  CHECK_EQ(recvmmsg(fd, batch, 3, 0, NULL), 3);
  CHECK(batch[0].msg_len == 1 && batch[2].msg_len == 3);
  CHECK_EQ(recvmmsg(fd, batch, 4, MSG_WAITFORONE, NULL), 1);
  CHECK(strcmp(texts[0], "dddd") == 0);
}

static void client(void) {
  prepare(0);
  CHECK_EQ(sendmmsg(connect_to_server(SOCK_DGRAM), batch, 4, 0), 4);
  CHECK_EQ(batch[3].msg_len, 4);
}
