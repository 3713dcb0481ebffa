#include "files.h"

int main(void) {
  char* block = aligned_alloc(4096, 8192);
  memset(block, 'd', 8192);
  const int fd = open("file", O_RDWR | O_CREAT | O_DIRECT, 0600);
  if (fd < 0) {
    CHECK_EQ(errno, EINVAL);  // The host's temporary folder is in memory.
    return 0;
  }
  CHECK_EQ(write(fd, block, 8192), 8192);
  memset(block, 0, 8192);
  CHECK_EQ(pread(fd, block, 4096, 4096), 4096);
  CHECK_EQ(block[4095], 'd');
  CHECK_ERRNO(pwrite(fd, block, 100, 0), EINVAL);
  CHECK_ERRNO(pwrite(fd, block, 4096, 100), EINVAL);
}
