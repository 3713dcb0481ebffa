// In a mount in memory, a load from a mapped hole takes a page too, and raises SIGBUS if there is none.
// guest-only: it fills /dev/shm
#include <sys/mman.h>
#include <sys/statvfs.h>

#include "files.h"

enum { kPage = 4096, kPages = 300, kSize = kPages * kPage };

static long free_pages(void) {
  struct statvfs status;
  CHECK_EQ(statvfs(".", &status), 0);
  return (long)status.f_bfree;
}

static int status_of_loading(const volatile char* place) {
  const pid_t child = fork();
  if (child == 0) {
    _exit(*place);
  }
  return wait_for(child);
}

static void check_view(int pool, int protection, int flags) {
  volatile char* view = mmap(NULL, kSize + kPage, protection, flags, pool, 0);
  for (int turn = 0; turn < 2; ++turn) {
    CHECK_EQ(status_of_loading(view + kSize), 128 + SIGBUS);
    for (int page = 1; page < kPages; ++page) {
      CHECK_EQ(free_pages(), kPages - page);
      CHECK_EQ(view[page * kPage] + view[page * kPage + 1], 0);
    }
    CHECK_EQ(status_of_loading(view + kPage), 0);
    CHECK_EQ(status_of_loading(view), 128 + SIGBUS);
    CHECK_EQ(fallocate(pool, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kSize), 0);
  }
  CHECK_EQ(munmap((char*)view, kSize + kPage), 0);
}

// There is room for all its pages but one.
static void check_calls(int pool, int flags) {
  const int copy = open_or_fail("/tmp/copy", O_RDWR | O_CREAT);
  char* view = mmap(NULL, kSize, PROT_READ, flags, pool, 0);
  CHECK_EQ(madvise(view, 3 * kPage, MADV_POPULATE_READ), 0);
  CHECK_EQ(free_pages(), kPages - 4);
  CHECK(write(copy, view, kSize) < kSize);
  CHECK_EQ(free_pages(), 0);
  CHECK_EQ(write(copy, view + kSize - 2 * kPage, kPage), kPage);
  CHECK_ERRNO(write(copy, view + kSize - kPage, kPage), EFAULT);
  CHECK_EQ(madvise(view, kSize - kPage, MADV_POPULATE_READ), 0);
  CHECK_ERRNO(madvise(view, kSize, MADV_POPULATE_READ), EFAULT);
  CHECK_EQ(mprotect(view, kSize, PROT_READ | PROT_WRITE), 0);
  CHECK_ERRNO(madvise(view, kSize, MADV_POPULATE_WRITE), EFAULT);
  CHECK_ERRNO(mlock(view + kSize - kPage, kPage), ENOMEM);
  CHECK_ERRNO(access(view + kSize - kPage, F_OK), EFAULT);
  CHECK_EQ(fallocate(pool, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kSize), 0);
  CHECK_EQ(munmap(view, kSize), 0);
}

static void check_own_page_over_a_hole(int pool) {
  const int copy = open_or_fail("/tmp/copy", O_RDWR | O_CREAT);
  char* view = mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE, pool, 0);
  *(volatile char*)view = 7;
  CHECK_EQ(fallocate(pool, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, kSize), 0);
  CHECK_EQ(fallocate(pool, 0, kPage, kSize - kPage), 0);
  CHECK_EQ(free_pages(), 0);
  CHECK_EQ(status_of_loading(view), 7);
  CHECK_EQ(write(copy, view, kPage), kPage);
  CHECK_EQ(madvise(view, kPage, MADV_POPULATE_READ), 0);
  CHECK_EQ(madvise(view, kPage, MADV_POPULATE_WRITE), 0);
  CHECK_EQ(*(volatile char*)view, 7);
}

int main(void) {
  CHECK_EQ(chdir("/dev/shm"), 0);
  const int pool = open_or_fail("pool", O_RDWR | O_CREAT), filler = open_or_fail("filler", O_RDWR | O_CREAT);
  CHECK_EQ(ftruncate(pool, kSize), 0);
  CHECK_EQ(fallocate(filler, 0, 0, (free_pages() - kPages + 1) * kPage), 0);
  check_view(pool, PROT_READ, MAP_SHARED);
  check_view(pool, PROT_READ | PROT_WRITE, MAP_SHARED);
  check_view(pool, PROT_READ | PROT_WRITE, MAP_PRIVATE);
  check_calls(pool, MAP_SHARED);
  check_calls(pool, MAP_PRIVATE);
  check_own_page_over_a_hole(pool);
}
