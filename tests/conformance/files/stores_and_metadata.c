// A store to a clean mapped page moves the file's times, and a sync wipes what has been stored past the end.
// guest-only: a host's folder may be in memory, where neither happens
#include <sys/mman.h>
#include <sys/stat.h>

#include "files.h"

enum { kPage = 4096 };

static int has_new_time(int file) {
  static struct timespec last;
  struct stat status;
  CHECK_EQ(fstat(file, &status), 0);
  const int differs = status.st_mtim.tv_sec != last.tv_sec || status.st_mtim.tv_nsec != last.tv_nsec;
  last = status.st_mtim;
  sleep_ms(20);
  return differs;
}

int main(void) {
  const int file = open_or_fail("data", O_RDWR | O_CREAT);
  CHECK(ftruncate(file, kPage + 3) == 0 && fsync(file) == 0 && has_new_time(file));
  volatile char* view = mmap(NULL, kPage + 3, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  CHECK(view[0] == 0 && !has_new_time(file));
  for (char turn = 1; turn < 3; ++turn) {
    view[0] = turn;
    CHECK(has_new_time(file));
    CHECK(fsync(file) == 0 && !has_new_time(file));
    CHECK_EQ(pread(file, (char*)view + 1, 1, 0), 1);
    CHECK(has_new_time(file) && fsync(file) == 0);
  }

  view[kPage + 2] = view[kPage + 3] = 'x';
  CHECK(fsync(file) == 0 && ftruncate(file, kPage + 4) == 0);
  CHECK(view[kPage + 2] == 'x' && view[kPage + 3] == 0);
}
