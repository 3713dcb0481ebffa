// A file stays open while it travels, ends the read that carries it, and is closed if there is no room for it.

#include "sockets.h"

static void send_and_close(int socket, int fd) {
  _Alignas(struct cmsghdr) char controls[CMSG_SPACE(sizeof fd)] = {0};
  struct msghdr header = {
      .msg_iov = &(struct iovec){"f", 1}, .msg_iovlen = 1, .msg_control = controls, .msg_controllen = sizeof controls};
  *CMSG_FIRSTHDR(&header) = (struct cmsghdr){CMSG_LEN(sizeof fd), SOL_SOCKET, SCM_RIGHTS};
  memcpy(CMSG_DATA(CMSG_FIRSTHDR(&header)), &fd, sizeof fd);
  CHECK_EQ(sendmsg(socket, &header, 0), 1);
  close(fd);
}

int main(void) {
  int pair[2];
  int ends[2];
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, pair) | pipe(ends), 0);
  send_and_close(pair[0], ends[1]);
  put(pair[0], "after");
  CHECK_EQ(events_now(ends[0]), 0);

  struct Message message;
  CHECK_EQ(receive_message(pair[1], &message, MSG_CMSG_CLOEXEC | MSG_WAITALL), 1);
  const int passed = *(int*)control_in(&message, SOL_SOCKET, SCM_RIGHTS);
  CHECK_EQ(fcntl(passed, F_GETFD), FD_CLOEXEC);
  put(passed, "through");
  expect(ends[0], "through");
  expect(pair[1], "after");

  send_and_close(pair[0], passed);
  message.header.msg_controllen = 0;
  CHECK_EQ(recvmsg(pair[1], &message.header, 0), 1);
  CHECK(message.header.msg_flags & MSG_CTRUNC);
  expect(ends[0], "");
}
