// Positions, offsets, holes and appending.
#include <sys/uio.h>

#include "files.h"

int main(void) {
  char bytes[16] = {0};
  const int fd = open_or_fail("file", O_RDWR | O_CREAT);
  CHECK_EQ(write(fd, "hello", 5), 5);
  CHECK_EQ(read(fd, bytes, 5), 0);
  CHECK_EQ(pwrite(fd, "far", 3, 100000), 3);
  CHECK_EQ(lseek(fd, 0, SEEK_CUR), 5);
  CHECK_EQ(lseek(fd, -5, SEEK_END), 99998);
  CHECK_EQ(read(fd, bytes, sizeof bytes), 5);
  CHECK(memcmp(bytes, "\0\0far", 5) == 0);
  CHECK_ERRNO(lseek(fd, -1, SEEK_SET), EINVAL);
  CHECK_ERRNO(lseek(fd, 100003, SEEK_DATA), ENXIO);
  CHECK_ERRNO(pread(fd, bytes, 1, -1), EINVAL);

  struct iovec parts[] = {{bytes, 2}, {NULL, 0}, {bytes + 8, 3}};
  CHECK_EQ(preadv(fd, parts, 3, 0), 5);
  CHECK(memcmp(bytes, "he", 2) == 0 && memcmp(bytes + 8, "llo", 3) == 0);

  CHECK_EQ(ftruncate(fd, 2), 0);
  const int appender = open_or_fail("file", O_WRONLY | O_APPEND);
  CHECK_EQ(writev(appender, parts, 3), 5);
  CHECK_EQ(pwrite(appender, "!", 1, 0), 1);
  CHECK_EQ(pwritev2(fd, parts, 1, 0, RWF_APPEND), 2);
  CHECK_TEXT(text_of("file"), "hehello!he");
  CHECK_ERRNO(read(appender, bytes, 1), EBADF);

  void* volatile nowhere = NULL;
  CHECK_ERRNO(pread(fd, nowhere, 1, 0), EFAULT);
  CHECK_ERRNO(pwrite(fd, nowhere, 1, 0), EFAULT);
  CHECK_ERRNO(read(open_or_fail(".", O_RDONLY), bytes, 1), EISDIR);
}
