#include <signal.h>
#include <sys/resource.h>

#include "files.h"

int main(void) {
  put_file("file", "0123456789");
  const int fd = open_or_fail("file", O_RDWR);
  CHECK_EQ(fallocate(fd, FALLOC_FL_KEEP_SIZE, 0, 1 << 20), 0);
  CHECK_EQ(status_of_fd(fd).st_size, 10);
  CHECK_EQ(fallocate(fd, 0, 4096, 1 << 20), 0);
  CHECK_EQ(status_of_fd(fd).st_size, 4096 + (1 << 20));
  CHECK_EQ(fallocate(fd, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 2, 3), 0);
  const char expected[] = {'0', '1', 0, 0, 0, '5'};
  CHECK(memcmp(text_of("file"), expected, sizeof expected) == 0);
  CHECK_ERRNO(fallocate(fd, FALLOC_FL_PUNCH_HOLE, 0, 1), EOPNOTSUPP);
  CHECK_ERRNO(fallocate(fd, 0, 0, 0), EINVAL);
  CHECK_ERRNO(fallocate(open_or_fail("file", O_RDONLY), 0, 0, 1), EBADF);

  // A sparse file costs nothing, in a checkpoint either.
  CHECK_EQ(pwrite(fd, "x", 1, 1LL << 36), 1);
  sleep_ms(10);
  char byte = 0;
  CHECK(pread(fd, &byte, 1, 1LL << 36) == 1 && byte == 'x');

  signal(SIGXFSZ, SIG_IGN);
  CHECK_EQ(ftruncate(fd, 0), 0);
  CHECK_EQ(setrlimit(RLIMIT_FSIZE, &(struct rlimit){4, 4}), 0);
  CHECK_EQ(write(fd, "abcdef", 6), 4);
  CHECK_ERRNO(write(fd, "ef", 2), EFBIG);
}
