// Seals against mappings that could become writable, and calls that need a file with offsets.
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/uio.h>

#include "files.h"

enum { kPage = 4096 };

static void seals(void) {
  const int fd = memfd_create("sealed", MFD_ALLOW_SEALING);
  CHECK_EQ(ftruncate(fd, kPage) | fcntl(fd, F_ADD_SEALS, F_SEAL_GROW), 0);
  CHECK_EQ(pwrite(fd, "x", 1, kPage - 1), 1);
  CHECK_ERRNO(pwrite(fd, "x", 1, kPage), EPERM);
  void* before = mmap(NULL, kPage, PROT_READ, MAP_SHARED, fd, 0);
  CHECK_ERRNO(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE), EBUSY);
  CHECK_EQ(fcntl(fd, F_ADD_SEALS, F_SEAL_FUTURE_WRITE), 0);
  void* after = mmap(NULL, kPage, PROT_READ, MAP_SHARED, fd, 0);
  CHECK_ERRNO(mprotect(after, kPage, PROT_WRITE), EACCES);
  CHECK_EQ(mprotect(before, kPage, PROT_WRITE), 0);
}

int main(void) {
  seals();
  int ends[2];
  off_t offset = 0;
  char byte = 0;
  CHECK_EQ(pipe(ends), 0);
  const int file = open_or_fail("file", O_RDWR | O_CREAT);
  CHECK_ERRNO(pread(ends[1], &byte, 1, 0), ESPIPE);
  CHECK_ERRNO(preadv(ends[0], &(struct iovec){0}, 1, 0), ESPIPE);
  CHECK_ERRNO(sendfile(file, ends[0], &offset, 1), ESPIPE);
  CHECK_ERRNO(sendfile(ends[1], file, NULL, SIZE_MAX), EINVAL);
  CHECK_ERRNO(splice(eventfd(1, 0), NULL, ends[1], NULL, 8, 0), EINVAL);
  CHECK_ERRNO(fcntl(file, F_GETPIPE_SZ), EBADF);
}
