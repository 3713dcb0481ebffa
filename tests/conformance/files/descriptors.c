// Which numbers descriptors get, and what duplicates share.
#include <linux/close_range.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include "files.h"

int main(void) {
  CHECK_EQ(close_range(3, ~0U, 0), 0);
  CHECK_EQ(open_or_fail("file", O_RDWR | O_CREAT | O_CLOEXEC), 3);
  CHECK_EQ(fcntl(3, F_DUPFD, 10), 10);
  CHECK_EQ(dup(3), 4);
  CHECK_EQ(dup3(3, 5, O_CLOEXEC), 5);
  CHECK_EQ(dup(3), 6);
  CHECK_EQ(close(4), 0);
  CHECK_ERRNO(close(4), EBADF);
  CHECK_EQ(dup(3), 4);
  CHECK_EQ(dup2(4, 4), 4);
  CHECK_ERRNO(dup3(4, 4, 0), EINVAL);
  CHECK_ERRNO(dup2(9, 4), EBADF);

  CHECK_EQ(fcntl(3, F_GETFD), FD_CLOEXEC);
  CHECK_EQ(fcntl(4, F_GETFD), 0);
  CHECK_EQ(close_range(4, 4, CLOSE_RANGE_CLOEXEC), 0);
  CHECK_EQ(fcntl(4, F_GETFD), FD_CLOEXEC);
  CHECK_EQ(write(10, "abc", 3), 3);
  CHECK_EQ(lseek(3, 0, SEEK_CUR), 3);
  CHECK_EQ(ioctl(10, FIONBIO, &(int){1}), 0);
  CHECK_EQ(fcntl(3, F_GETFL) & (O_ACCMODE | O_NONBLOCK | O_CREAT), O_RDWR | O_NONBLOCK);
  CHECK(!isatty(3) && errno == ENOTTY);

  CHECK_EQ(setrlimit(RLIMIT_NOFILE, &(struct rlimit){7, 7}), 0);
  CHECK_ERRNO(open("new", O_RDWR | O_CREAT, 0600), EMFILE);
  CHECK_ERRNO(access("new", F_OK), ENOENT);
  CHECK_ERRNO(fcntl(3, F_DUPFD, 7), EINVAL);
  CHECK_ERRNO(dup2(3, 7), EBADF);
}
