// SO_PEERCRED names who made the connection, and SO_PASSCRED who sent each message.

#include "sockets.h"

int main(void) {
  int pair[2];
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, pair), 0);
  set_option(pair[0], SOL_SOCKET, SO_PASSCRED, 1);
  const pid_t child = fork();
  if (child == 0) {
    put(pair[1], "x");
    return 0;
  }
  struct Message message;
  CHECK_EQ(receive_message(pair[0], &message, 0), 1);
  const struct ucred* sender = control_in(&message, SOL_SOCKET, SCM_CREDENTIALS);
  CHECK(sender->pid == child && sender->uid == getuid());

  struct ucred peer;
  socklen_t size = sizeof peer;
  CHECK_EQ(getsockopt(pair[0], SOL_SOCKET, SO_PEERCRED, &peer, &size), 0);
  CHECK(peer.pid == getpid() && peer.gid == getegid());
  return wait_for(child);
}
