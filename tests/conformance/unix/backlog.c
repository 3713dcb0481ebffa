// A full queue makes a connect wait, and closing the listener resets what it never accepted.

#include <sys/un.h>

#include "sockets.h"

int main(void) {
  const struct sockaddr_un address = {AF_UNIX, "socket"};
  const int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  CHECK_EQ(bind(listener, ADDRESS(address)) | listen(listener, 0), 0);
  CHECK_EQ(connect(socket(AF_UNIX, SOCK_STREAM, 0), ADDRESS(address)), 0);
  CHECK_ERRNO(connect(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0), ADDRESS(address)), EAGAIN);

  const pid_t child = fork();
  if (child == 0) {
    sleep_ms(10);
    return accept(listener, NULL, NULL) < 0;
  }
  const int patient = socket(AF_UNIX, SOCK_STREAM, 0);
  CHECK_EQ(connect(patient, ADDRESS(address)), 0);
  CHECK_EQ(wait_for(child), 0);
  close(listener);
  char byte;
  CHECK_ERRNO(read(patient, &byte, 1), ECONNRESET);
}
