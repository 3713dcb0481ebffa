// guest-only: the default disk takes 200 us a sync, and 1 ns a byte
#include <sys/mman.h>

#include "files.h"

#define US 1000LL
#define CHECK_TAKES(call, ns)                     \
  do {                                            \
    const int64_t start = now_ns();               \
    CHECK((call) >= 0);                           \
    CHECK_EQ((now_ns() - start) / US, (ns) / US); \
  } while (0)

enum { kSize = 2048000 };

int main(void) {
  char* bytes = mmap(NULL, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const int fd = open_or_fail("file", O_RDWR | O_CREAT);
  CHECK_TAKES(write(fd, bytes, kSize), 0);
  CHECK_TAKES(fsync(fd), 200 * US + kSize);
  CHECK_TAKES(fdatasync(fd), 200 * US);

  // What has been dirty for half a minute has been written in the background.
  CHECK_EQ(pwrite(fd, bytes, kSize, 0), kSize);
  sleep_ms(31000);
  CHECK_TAKES(fsync(fd), 200 * US);

  const int synced = open_or_fail("file", O_RDWR | O_DSYNC);
  CHECK_TAKES(write(synced, bytes, 100000), 300 * US);
  const int direct = open_or_fail("file", O_RDWR | O_DIRECT);
  CHECK_TAKES(write(direct, bytes, kSize), kSize);
  CHECK_TAKES(pread(direct, bytes, kSize, 0), kSize);
  CHECK_TAKES(fsync(direct), 200 * US);

  char* mapped = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  CHECK_TAKES(msync(mapped, 4096, MS_SYNC), 200 * US);

  const int in_memory = open_or_fail("/dev/shm/file", O_RDWR | O_CREAT);
  CHECK_EQ(write(in_memory, bytes, kSize), kSize);
  CHECK_TAKES(fsync(in_memory), 0);
}
