// Files in flight are closed once only sockets that are themselves in flight could receive them, and no sooner.
#include <poll.h>
#include <sys/un.h>

#include "sockets.h"

static void pass(int through, int file) {
  char room[CMSG_SPACE(sizeof file)] __attribute__((aligned(8))) = {0};
  struct iovec part = {"x", 1};
  struct msghdr message = {.msg_iov = &part, .msg_iovlen = 1, .msg_control = room, .msg_controllen = sizeof room};
  *CMSG_FIRSTHDR(&message) = (struct cmsghdr){CMSG_LEN(sizeof file), SOL_SOCKET, SCM_RIGHTS};
  memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), &file, sizeof file);
  CHECK_EQ(sendmsg(through, &message, 0), 1);
}

// Sends a pipe's only writing end, and returns the end that tells when that is closed.
static int pass_witness(int through) {
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  pass(through, ends[1]);
  close(ends[1]);
  return ends[0];
}

// Linux looks for rings when a Unix socket ends.
static int is_closed_within(int witness, int tries) {
  for (; tries > 0; --tries) {
    close(socket(AF_UNIX, SOCK_STREAM, 0));
    if (poll(&(struct pollfd){witness, POLLIN, 0}, 1, 10) == 1) {
      return 1;
    }
  }
  return 0;
}

static void expect_closed_after(int last_holder, int witness) {
  CHECK(!is_closed_within(witness, 3));
  close(last_holder);
  CHECK(is_closed_within(witness, 3000));
}

int main(void) {
  int first[2], second[2], outer[2];
  CHECK(socketpair(AF_UNIX, SOCK_STREAM, 0, first) == 0 && socketpair(AF_UNIX, SOCK_DGRAM, 0, second) == 0);
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, outer), 0);
  int witness = pass_witness(first[0]);
  pass(first[0], second[1]);
  pass(second[0], first[1]);
  pass(outer[0], second[1]);
  CHECK(close(first[1]) == 0 && close(second[1]) == 0);
  expect_closed_after(outer[1], witness);

  // A listener that waits in the queue of a connection that it has yet to accept.
  const struct sockaddr_un name = {AF_UNIX, "listener"};
  const int listener = socket(AF_UNIX, SOCK_STREAM, 0), client = socket(AF_UNIX, SOCK_STREAM, 0);
  CHECK(bind(listener, ADDRESS(name)) == 0 && listen(listener, 1) == 0 && connect(client, ADDRESS(name)) == 0);
  witness = pass_witness(client);
  pass(client, listener);
  expect_closed_after(listener, witness);
}
