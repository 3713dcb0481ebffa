// guest-only: the default disk takes 80 us a request, 1 ns a byte, and 150 us or more a flush
// guest-options: --cpu free
#include <sys/mman.h>

#include "files.h"

#define US 1000LL
#define CHECK_TAKES(call, ns)                     \
  do {                                            \
    const int64_t start = now_ns();               \
    CHECK((call) >= 0);                           \
    CHECK_EQ((now_ns() - start) / US, (ns) / US); \
  } while (0)

// Flushes vary, so it takes the least of several.
#define CHECK_SYNC_TAKES(before, call, ns)           \
  do {                                               \
    int64_t least = INT64_MAX;                       \
    for (int round = 0; round < 20; ++round) {       \
      before;                                        \
      const int64_t start = now_ns();                \
      CHECK((call) >= 0);                            \
      const int64_t flush = now_ns() - start - (ns); \
      least = flush < least ? flush : least;         \
    }                                                \
    CHECK(least >= 150 * US && least < 165 * US);    \
  } while (0)

enum { kSize = 2048000 };

int main(void) {
  char* bytes = mmap(NULL, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const int fd = open_or_fail("file", O_RDWR | O_CREAT);
  CHECK_TAKES(write(fd, bytes, kSize), 0);
  CHECK_SYNC_TAKES(CHECK_EQ(pwrite(fd, bytes, kSize, 0), kSize), fsync(fd), kSize);
  CHECK_SYNC_TAKES(, fdatasync(fd), 0);

  // What has been dirty for half a minute has been written in the background.
  CHECK_EQ(pwrite(fd, bytes, kSize, 0), kSize);
  sleep_ms(31000);
  CHECK_TAKES(sync_file_range(fd, 0, 0, SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER), 0);

  const int synced = open_or_fail("file", O_RDWR | O_DSYNC);
  CHECK_SYNC_TAKES(, pwrite(synced, bytes, 102400, 0), 102400);
  const int direct = open_or_fail("file", O_RDWR | O_DIRECT);
  CHECK_TAKES(write(direct, bytes, kSize), 80 * US + kSize);
  CHECK_TAKES(pread(direct, bytes, kSize, 0), 80 * US + kSize);
  CHECK_SYNC_TAKES(CHECK_EQ(pwrite(direct, bytes, kSize, 0), kSize), fsync(direct), 0);

  char* mapped = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  CHECK_SYNC_TAKES(, msync(mapped, 4096, MS_SYNC), 0);

  const int in_memory = open_or_fail("/dev/shm/file", O_RDWR | O_CREAT);
  CHECK_EQ(write(in_memory, bytes, kSize), kSize);
  CHECK_TAKES(fsync(in_memory), 0);
}
