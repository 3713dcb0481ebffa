// Two processes take turns to change a mapped file of 48 MiB, by stores and by calls. Each second both check all of
// it, through a shared mapping and a private one that has a page of its own.
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { kPage = 4096, kPages = 12288, kBytes = kPages * kPage, kOwnPage = 77, kReadWrite = PROT_READ | PROT_WRITE };
typedef struct {
  uint64_t mark;
  char rest[kPage - sizeof(uint64_t)];
} Page;

static uint64_t marks[kPages];

// Both processes draw the same changes, and one makes them.
static int change(Page* shared, int file, int is_maker) {
  const long page = random() % kPages;
  const long other = (page + 1 + random() % (kPages - 1)) % kPages;
  const long way = random() % 8;
  marks[page] = way == 0 ? 0 : way < 3 ? marks[other] : (uint64_t)random();
  if (!is_maker) {
    return 0;
  }
  switch (way) {
    case 0:
      return madvise(&shared[page], kPage, MADV_REMOVE);
    case 1:
      return pread(file, &shared[page], kPage, other * kPage) != kPage;
    case 2:
      return pwrite(file, &shared[other], kPage, page * kPage) != kPage;
    default:
      shared[page].mark = marks[page];
      return 0;
  }
}

int main(void) {
  const int file = open(".", O_TMPFILE | O_RDWR, 0600);
  int failed = ftruncate(file, kBytes);
  Page* shared = mmap(NULL, kBytes, kReadWrite, MAP_SHARED, file, 0);
  Page* own = mmap(NULL, kBytes, kReadWrite, MAP_PRIVATE | MAP_NORESERVE, file, 0);
  own[kOwnPage].mark = 1;
  for (long page = 0; page < kPages; ++page) {
    shared[page].mark = marks[page] = page + 1;
  }
  const int is_child = fork() == 0;
  for (int second = 1; second <= 3; ++second) {
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){100 + second, 1000000}, NULL);
    for (int step = 0; step < 300; ++step) {
      failed |= change(shared, file, second % 2 == is_child);
    }
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){100 + second, 500000000}, NULL);
    for (long page = 0; page < kPages; ++page) {
      failed |= shared[page].mark != marks[page] || own[page].mark != (page == kOwnPage ? 1 : marks[page]);
    }
  }
  puts(failed ? "wrong" : "right");
  wait(NULL);
  return failed;
}
