// sendfile to a socket that fills, and copy_file_range.
#include <sys/sendfile.h>
#include <sys/socket.h>

#include "files.h"

enum { kSize = 1500000 };
static char bytes[kSize];

static void expect_bytes(int fd, size_t from) {
  char piece[4000];
  for (ssize_t got = 0; (got = read(fd, piece, sizeof piece)) > 0; from += got) {
    CHECK(memcmp(piece, bytes + from, got) == 0);
  }
  CHECK_EQ(from, kSize);
}

int main(void) {
  for (size_t index = 0; index < kSize; ++index) {
    bytes[index] = (char)(index % 251);
  }
  const int file = open_or_fail("file", O_RDWR | O_CREAT);
  CHECK_EQ(pwrite(file, bytes, kSize, 0), kSize);

  int ends[2];
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, ends), 0);
  const pid_t reader = fork();
  if (reader == 0) {
    close(ends[0]);
    expect_bytes(ends[1], 10);
    return 0;
  }
  off_t offset = 10;
  CHECK_EQ(sendfile(ends[0], file, &offset, 2L * kSize), kSize - 10);
  CHECK(offset == kSize && lseek(file, 0, SEEK_CUR) == 0);
  close(ends[0]);
  CHECK_EQ(wait_for(reader), 0);

  const int copy = open_or_fail("copy", O_RDWR | O_CREAT);
  CHECK_EQ(sendfile(copy, file, NULL, 100), 100);
  CHECK_EQ(copy_file_range(file, NULL, copy, NULL, 2L * kSize, 0), kSize - 100);
  CHECK_EQ(copy_file_range(file, NULL, copy, NULL, 1, 0), 0);
  expect_bytes(open_or_fail("copy", O_RDONLY), 0);
  CHECK_ERRNO(copy_file_range(file, &(off_t){0}, file, &(off_t){5}, 10, 0), EINVAL);
}
