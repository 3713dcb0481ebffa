// A buffer that runs into memory that cannot be reached gives a short count.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "files.h"

enum { kPage = 4096 };

int main(void) {
  char* pages = mmap(NULL, 2 * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK_EQ(mprotect(pages + kPage, kPage, PROT_NONE), 0);
  char* edge = pages + kPage;
  const int fd = open_or_fail("file", O_RDWR | O_CREAT);
  CHECK_EQ(pwrite(fd, pages, 2 * kPage, 0), kPage);
  CHECK_EQ(status_of_fd(fd).st_size, kPage);
  CHECK_EQ(ftruncate(fd, 2 * kPage), 0);
  CHECK_EQ(pread(fd, pages, 2 * kPage, 0), kPage);
  CHECK_ERRNO(read(fd, edge, 1), EFAULT);

  const struct iovec parts[] = {{pages, 100}, {edge, 0}, {edge - 64, 128}};
  CHECK_EQ(readv(fd, parts, 3), 164);
  CHECK_EQ(lseek(fd, 0, SEEK_CUR), 164);
  CHECK_EQ(read(open_or_fail("/dev/urandom", O_RDONLY), edge - 64, 128), 64);
  CHECK_EQ(syscall(SYS_getdents64, open_or_fail(".", O_RDONLY), edge - 32, kPage), 24);

  // What no program could address is refused whole, as is an offset that would overflow.
  CHECK_ERRNO(syscall(SYS_write, open_or_fail("/dev/null", O_WRONLY), pages, SIZE_MAX), EFAULT);
  CHECK_ERRNO(pread(fd, pages, 2, INT64_MAX - 1), EINVAL);
}
