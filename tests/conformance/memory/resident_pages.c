// mincore tells the pages that have been written to or populated from those that have not been used.
// guest-only: a host may swap, or use huge pages
#include <fcntl.h>
#include <sys/mman.h>

#include "check.h"

enum { kPage = 4096, kPages = 4, kSize = kPages * kPage };

static int resident_in(char* pages) {
  unsigned char resident[kPages];
  CHECK_EQ(mincore(pages, kSize, resident), 0);
  return resident[0] | resident[1] << 1 | resident[2] << 2 | resident[3] << 3;
}

static void check(int flags, int file) {
  CHECK(file < 0 || ftruncate(file, kSize) == 0);
  char* pages = mmap(NULL, kSize, PROT_READ | PROT_WRITE, flags, file, 0);
  CHECK_EQ(resident_in(pages), 0);
  pages[kPage + 9] = 1;
  sleep_ms(10);
  CHECK_EQ(resident_in(pages), 2);
  CHECK_EQ(madvise(pages + 3 * kPage, kPage, MADV_POPULATE_WRITE), 0);
  const pid_t child = fork();
  if (child == 0) {
    _exit(resident_in(pages));
  }
  CHECK_EQ(wait_for(child), 10);
  CHECK_EQ(madvise(pages + kPage, kPage, (flags & MAP_SHARED) != 0 ? MADV_REMOVE : MADV_DONTNEED), 0);
  CHECK_EQ(resident_in(pages), 8);
  CHECK_EQ(mlock(pages, kPage), 0);
  CHECK_EQ(resident_in(pages), 9);
}

int main(void) {
  check(MAP_PRIVATE | MAP_ANONYMOUS, -1);
  check(MAP_SHARED | MAP_ANONYMOUS, -1);
  check(MAP_SHARED, memfd_create("data", 0));
  check(MAP_SHARED, open("/dev/shm/data", O_RDWR | O_CREAT, 0600));
}
