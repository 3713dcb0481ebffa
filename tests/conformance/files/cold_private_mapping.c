// A private mapping waits for the pages that are not cached, but never for those that it has written to.
// guest-only: it times the disk
#include <sys/mman.h>

#include "files.h"

enum { kPage = 4096, kPages = 1024, kSize = kPages * kPage };
static const int64_t kLatencyNs = 80000;
static int file;

static void evict(void) { CHECK_EQ(posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED), 0); }

static int waits_for(volatile char* place, char expected) {
  const int64_t began = now_ns();
  CHECK_EQ(*place, expected);
  return now_ns() - began >= kLatencyNs;
}

// Every third page is its own, and starts with `mark`.
static void check_pages(char* view, char mark) {
  evict();
  for (int page = 0; page < kPages; page += 7) {
    CHECK_EQ(waits_for(view + page * kPage, page % 3 == 0 ? mark : 'f'), page % 3 != 0);
  }
}

static void mark_pages(char* view, char mark) {
  for (int page = 0; page < kPages; page += 3) {
    view[page * kPage] = mark;
  }
}

int main(void) {
  static char bytes[kSize];
  file = open_or_fail("store", O_RDWR | O_CREAT);
  CHECK(write(file, memset(bytes, 'f', kSize), kSize) == kSize && fsync(file) == 0);
  evict();
  char* view = mmap(NULL, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE, file, 0);
  CHECK_EQ(madvise(view, kSize, MADV_RANDOM), 0);
  CHECK(waits_for(view + kPage, 'f') && !waits_for(view + kPage, 'f'));
  const int64_t began = now_ns();
  mark_pages(view, 'a');
  CHECK(now_ns() - began >= kPages / 3 * kLatencyNs);
  check_pages(view, 'a');

  const pid_t child = fork();
  if (child == 0) {
    check_pages(view, 'a');
    mark_pages(view, 0);
    check_pages(view, 0);
    _exit(0);
  }
  CHECK_EQ(wait_for(child), 0);
  mark_pages(view, 'b');
  view = mremap(view, kSize, 64L * kSize, MREMAP_MAYMOVE);
  check_pages(view, 'b');
  CHECK_EQ(mprotect(view, kSize, PROT_READ), 0);
  check_pages(view, 'b');
  CHECK_EQ(mprotect(view, kSize, PROT_READ | PROT_WRITE), 0);

  CHECK_EQ(madvise(view, kPage, MADV_DONTNEED), 0);
  evict();
  CHECK(waits_for(view, 'f'));
  CHECK_EQ(read(open_or_fail("/dev/zero", O_RDONLY), view + 2 * kPage, 3 * kPage), 3 * kPage);
  evict();
  CHECK(!waits_for(view + 2 * kPage, 0) && !waits_for(view + 4 * kPage, 0) && waits_for(view + 5 * kPage, 'f'));
  CHECK(pread(file, bytes, kSize, 0) == kSize && memchr(bytes, 'b', kSize) == NULL && memchr(bytes, 0, kSize) == NULL);
}
