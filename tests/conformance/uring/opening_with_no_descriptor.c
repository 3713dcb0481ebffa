// A file that is opened into a registered slot never has a descriptor, so it needs none, and drops no locks.
//
// link-options: -luring
#include <sys/resource.h>

#include "files.h"
#include "rings.h"

int main(void) {
  open_ring(8, 0);
  CHECK_EQ(io_uring_register_files(&ring, (int[]){-1, -1}, 2), 0);
  const int fd = open_or_fail("locked", O_RDWR | O_CREAT);
  struct flock lock = {.l_type = F_WRLCK};
  CHECK_EQ(fcntl(fd, F_SETLK, &lock), 0);
  ASK(1, 0, openat_direct, AT_FDCWD, "locked", O_RDONLY, 0, 0);
  CHECK_EQ(result_of(1), 0);
  ASK(2, 0, close_direct, 0);
  CHECK_EQ(result_of(2), 0);
  const pid_t child = fork();
  if (child == 0) {
    CHECK_ERRNO(fcntl(fd, F_SETLK, &lock), EAGAIN);
    _exit(0);
  }
  CHECK_EQ(wait_for(child), 0);

  CHECK_EQ(setrlimit(RLIMIT_NOFILE, &(struct rlimit){3, 3}), 0);
  ASK(3, 0, openat_direct, AT_FDCWD, "locked", O_WRONLY, 0, 1);
  CHECK_EQ(result_of(3), 0);
  ASK(4, IOSQE_FIXED_FILE, write, 1, "x", 1, 0);
  CHECK_EQ(result_of(4), 1);
  ASK(5, 0, socket_direct, AF_UNIX, SOCK_STREAM, 0, 0, 0);
  CHECK_EQ(result_of(5), 0);
}
