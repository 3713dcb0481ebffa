// Locked pages refuse to be dropped, and locking and populating stop at pages that cannot be had.
#include <fcntl.h>
#include <sys/mman.h>

#include "check.h"

enum { kPage = 4096, kDontNeedLocked = 24 };

static char* map(int pages, int protection, int flags, int file) {
  char* start = mmap(NULL, pages * kPage, protection, flags | (file < 0 ? MAP_ANONYMOUS : 0), file, 0);
  CHECK(start != MAP_FAILED);
  return start;
}

static char* new_pages(int pages, int flags) { return map(pages, PROT_READ | PROT_WRITE, MAP_PRIVATE | flags, -1); }

static int is_locked(char* page) {
  const int result = madvise(page, kPage, MADV_DONTNEED);
  CHECK(result == 0 || errno == EINVAL);
  return result != 0;
}

static void check_refusals(void) {
  char* pages = memset(new_pages(3, 0), 1, 3 * kPage);
  CHECK_EQ(mlock(pages + kPage, 1), 0);
  CHECK_ERRNO(madvise(pages, 3 * kPage, MADV_DONTNEED), EINVAL);
  CHECK(pages[0] == 0 && pages[kPage] == 1 && pages[2 * kPage] == 1);
  CHECK_ERRNO(madvise(pages + kPage, kPage, MADV_FREE), EINVAL);
  CHECK_ERRNO(madvise(pages + kPage, kPage, MADV_COLD), EINVAL);
  CHECK_ERRNO(msync(pages, 3 * kPage, MS_INVALIDATE), EBUSY);
  CHECK_EQ(madvise(pages + kPage, kPage, kDontNeedLocked), 0);
  CHECK(pages[kPage] == 0 && is_locked(pages + kPage));
  CHECK(munlock(pages, 3 * kPage) == 0 && !is_locked(pages + kPage));

  char* shared = map(1, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_LOCKED, -1);
  CHECK_ERRNO(madvise(shared, kPage, MADV_REMOVE), EINVAL);
}

static void check_what_keeps_a_lock(void) {
  char* page = new_pages(1, 0);
  CHECK_EQ(mlock2(page, kPage, MLOCK_ONFAULT), 0);
  CHECK_EQ(mprotect(page, kPage, PROT_READ), 0);
  page = mremap(page, kPage, 2 * kPage, MREMAP_MAYMOVE);
  CHECK(is_locked(page) && is_locked(page + kPage));
  CHECK_EQ(mlockall(MCL_FUTURE), 0);
  const pid_t child = fork();
  if (child == 0) {
    _exit(is_locked(page) || is_locked(new_pages(1, 0)));
  }
  CHECK(wait_for(child) == 0 && is_locked(page) && is_locked(new_pages(1, 0)));
  CHECK(munlockall() == 0 && !is_locked(page) && !is_locked(new_pages(1, 0)));
}

static void check_end_of(int file) {
  CHECK_EQ(ftruncate(file, 1), 0);
  for (int flags = MAP_SHARED; flags <= MAP_PRIVATE; ++flags) {
    char* view = map(2, PROT_READ | PROT_WRITE, flags, file);
    CHECK(madvise(view, kPage, MADV_POPULATE_WRITE) == 0 && mlock(view, kPage) == 0);
    CHECK_ERRNO(madvise(view, 2 * kPage, MADV_POPULATE_READ), EFAULT);
    CHECK_ERRNO(madvise(view, 2 * kPage, MADV_POPULATE_WRITE), EFAULT);
    CHECK_ERRNO(mlock(view, 2 * kPage), ENOMEM);
    CHECK_EQ(mlock2(view, 2 * kPage, MLOCK_ONFAULT), 0);
  }
}

static void check_lengths(void) {
  char* page = new_pages(1, 0);
  unsigned char resident;
  CHECK(mlock(page, -1) == 0 && munlock(page, -1) == 0 && !is_locked(page));
  CHECK_ERRNO(munlock(page, -2L * kPage), EINVAL);
  CHECK(mlock(page, -2L * kPage) == -1 && (errno == ENOMEM || (geteuid() == 0 && errno == EINVAL)));
  CHECK_ERRNO(mincore(page, -1, &resident), ENOMEM);
  CHECK_ERRNO(mincore(page, -2L * kPage, &resident), ENOMEM);
  CHECK_ERRNO(mincore(page + 1, -1, &resident), EINVAL);
}

int main(void) {
  check_refusals();
  check_what_keeps_a_lock();
  check_end_of(open("data", O_RDWR | O_CREAT, 0600));
  check_end_of(memfd_create("data", 0));
  CHECK_ERRNO(mlock(map(1, PROT_NONE, MAP_PRIVATE, -1), kPage), ENOMEM);
  check_lengths();
}
