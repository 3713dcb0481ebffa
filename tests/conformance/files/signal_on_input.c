// FIOASYNC and F_SETOWN, as nginx uses them between its master and workers.
#include <signal.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "files.h"

int main(void) {
  sigset_t input;
  sigemptyset(&input);
  sigaddset(&input, SIGIO);
  sigprocmask(SIG_BLOCK, &input, NULL);
  int ends[2];
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
  CHECK_EQ(ioctl(ends[0], FIOASYNC, &(int){1}) | fcntl(ends[0], F_SETOWN, getpid()), 0);
  CHECK_EQ(fcntl(ends[0], F_GETOWN), getpid());

  CHECK_EQ(write(ends[0], "x", 1), 1);
  CHECK_ERRNO(sigtimedwait(&input, NULL, &(struct timespec){0}), EAGAIN);
  CHECK_EQ(write(ends[1], "x", 1), 1);
  CHECK_EQ(sigtimedwait(&input, NULL, &(struct timespec){0}), SIGIO);
}
