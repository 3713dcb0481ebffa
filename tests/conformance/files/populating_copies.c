// Populating a private mapping that may be written copies its pages, so they miss the file's later changes.
#include <sys/mman.h>

#include "files.h"

enum { kPage = 4096, kSize = 3 * kPage };
static int file;

static char* map(int protection, int flags) {
  return mmap(NULL, kSize + kPage, protection, MAP_PRIVATE | flags, file, 0);
}

static void fill(char byte) {
  static char bytes[kSize];
  CHECK_EQ(pwrite(file, memset(bytes, byte, kSize), kSize, 0), kSize);
}

int main(void) {
  file = open_or_fail("data", O_RDWR | O_CREAT);
  fill('a');
  CHECK(fsync(file) == 0 && posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED) == 0);
  char* locked = map(PROT_READ | PROT_WRITE, 0);
  CHECK_EQ(mlock(locked + kPage, kPage), 0);
  const char* copied = map(PROT_READ | PROT_WRITE, MAP_POPULATE);
  const char* readable = map(PROT_READ, MAP_POPULATE);
  const char* unhurried = map(PROT_READ | PROT_WRITE, MAP_POPULATE | MAP_NONBLOCK);
  CHECK_ERRNO(madvise(map(PROT_READ, 0), kPage, MADV_POPULATE_WRITE), EINVAL);
  CHECK_ERRNO(madvise(map(PROT_NONE, 0), kPage, MADV_POPULATE_READ), EINVAL);
  fill('b');
  CHECK(copied[0] == 'a' && copied[kSize - 1] == 'a' && readable[0] == 'b' && unhurried[0] == 'b');
  CHECK(locked[0] == 'b' && locked[kPage] == 'a' && locked[2 * kPage] == 'b');
}
