// When a message is signed, SO_PEEK_OFF, and what a datagram socket does after a shutdown.
#include <sys/un.h>

#include "readiness.h"
#include "sockets.h"

static void a_message_is_signed_only_if_asked_in_time(int type) {
  int ends[2];
  CHECK_EQ(socketpair(AF_UNIX, type, 0, ends), 0);
  put(ends[0], "early");
  set_option(ends[1], SOL_SOCKET, SO_PASSCRED, 1);
  put(ends[0], "late");
  struct Message message;
  CHECK_EQ(receive_message(ends[1], &message, 0), 5);
  const struct ucred* sender = control_in(&message, SOL_SOCKET, SCM_CREDENTIALS);
  CHECK_EQ(sender->pid, 0);
  CHECK_EQ(sender->uid, 65534);
  CHECK_EQ(receive_message(ends[1], &message, 0), 4);
  CHECK_EQ(sender->pid, getpid());
}

static void peeks_move_on(int type) {
  int ends[2];
  CHECK_EQ(socketpair(AF_UNIX, type, 0, ends), 0);
  set_option(ends[1], SOL_SOCKET, SO_PEEK_OFF, 0);
  put(ends[0], "abcd");
  char two[2];
  CHECK_EQ(recv(ends[1], two, 2, MSG_PEEK), 2);
  CHECK_EQ(recv(ends[1], two, 2, MSG_PEEK), 2);
  CHECK_EQ(two[0], 'c');
  CHECK_ERRNO(recv(ends[1], two, 2, MSG_PEEK | MSG_DONTWAIT), EAGAIN);
  expect(ends[1], "abcd");
  CHECK_EQ(get_option(ends[1], SOL_SOCKET, SO_PEEK_OFF), 0);
}

int main(void) {
  const int types[] = {SOCK_STREAM, SOCK_DGRAM, SOCK_SEQPACKET};
  for (int index = 0; index < 3; ++index) {
    a_message_is_signed_only_if_asked_in_time(types[index]);
    peeks_move_on(types[index]);
  }
  int ends[2];
  char byte = 0;
  CHECK_EQ(socketpair(AF_UNIX, SOCK_DGRAM, 0, ends), 0);
  CHECK_EQ(shutdown(ends[0], SHUT_RDWR), 0);
  CHECK_ERRNO(recv(ends[0], &byte, 1, MSG_DONTWAIT), EAGAIN);
  CHECK_EQ(recv(ends[0], &byte, 1, 0), 0);
  CHECK_ERRNO(write(ends[0], &byte, 1), EPIPE);  // With no signal.
}
