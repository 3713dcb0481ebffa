// st_blocks, SEEK_DATA and SEEK_HOLE show a file's holes.
// guest-only: the size of a hole is up to the host's file system
#include <sys/mman.h>
#include <sys/stat.h>

#include "files.h"

enum { kPage = 4096 };

static long pages_of(int file) {
  struct stat status;
  CHECK_EQ(fstat(file, &status), 0);
  return status.st_blocks / 8;
}

int main(void) {
  const int file = open_or_fail("data", O_RDWR | O_CREAT);
  CHECK(ftruncate(file, 9 * kPage + 1) == 0 && pages_of(file) == 0);
  CHECK_ERRNO(lseek(file, 0, SEEK_DATA), ENXIO);
  CHECK_EQ(lseek(file, 5, SEEK_HOLE), 5);

  char* view = mmap(NULL, 10 * kPage, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  CHECK_EQ(pwrite(file, "ab", 2, 2 * kPage - 1), 2);
  view[9 * kPage] = 1;
  CHECK_EQ(pages_of(file), 3);
  CHECK(lseek(file, 0, SEEK_DATA) == kPage && lseek(file, kPage + 1, SEEK_DATA) == kPage + 1);
  CHECK(lseek(file, kPage, SEEK_HOLE) == 3 * kPage && lseek(file, 0, SEEK_CUR) == 3 * kPage);
  CHECK(lseek(file, 3 * kPage, SEEK_DATA) == 9 * kPage && lseek(file, 9 * kPage, SEEK_HOLE) == 9 * kPage + 1);

  CHECK_EQ(fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 2 * kPage + 1), 0);
  CHECK(pages_of(file) == 2 && lseek(file, 0, SEEK_DATA) == 2 * kPage);
  CHECK(fallocate(file, 0, 0, 4 * kPage) == 0 && pages_of(file) == 5);

  const int made_up = open_or_fail("/etc/hosts", O_RDONLY);
  CHECK(posix_fadvise(made_up, 0, 0, POSIX_FADV_DONTNEED) == 0 && pages_of(made_up) == 1);
  CHECK_EQ(lseek(made_up, 0, SEEK_DATA), 0);
}
