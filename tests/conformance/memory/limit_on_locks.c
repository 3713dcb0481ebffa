// RLIMIT_MEMLOCK binds every way of locking memory.
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>

#include "check.h"

enum { kPage = 4096, kNobody = 65534 };

static char* map(int pages, int flags) {
  return mmap(NULL, pages * kPage, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
}

static void allow(rlim_t pages) {
  struct rlimit limit;
  CHECK_EQ(getrlimit(RLIMIT_MEMLOCK, &limit), 0);
  limit.rlim_cur = pages * kPage;
  CHECK_EQ(setrlimit(RLIMIT_MEMLOCK, &limit), 0);
}

int main(void) {
  CHECK(geteuid() != 0 || setuid(kNobody) == 0);
  char* pages = map(8, 0);
  allow(0);
  CHECK_ERRNO(mlock(pages, 0), EPERM);
  CHECK_ERRNO(mlockall(MCL_FUTURE), EPERM);
  CHECK_ERRNO(map(1, MAP_LOCKED), EPERM);
  CHECK_EQ(munlock(pages, kPage), 0);

  allow(4);
  CHECK_ERRNO(mlock(pages + 1, 4 * kPage), ENOMEM);
  CHECK_EQ(mlock(pages, 3 * kPage), 0);
  CHECK_EQ(mlock(pages + kPage, 3 * kPage), 0);
  CHECK_ERRNO(mlock2(pages + 3 * kPage, 2 * kPage, MLOCK_ONFAULT), ENOMEM);
  CHECK_ERRNO(map(1, MAP_LOCKED), EAGAIN);
  CHECK_ERRNO(mremap(pages, 4 * kPage, 5 * kPage, MREMAP_MAYMOVE), EAGAIN);
  CHECK_EQ(munmap(pages, 2 * kPage), 0);
  CHECK(mremap(pages + 2 * kPage, 2 * kPage, 3 * kPage, MREMAP_MAYMOVE) != MAP_FAILED);
  CHECK_ERRNO(mlockall(MCL_CURRENT | MCL_FUTURE), ENOMEM);
  CHECK(map(2, 0) != MAP_FAILED);

  CHECK_EQ(mlockall(MCL_FUTURE), 0);
  CHECK_ERRNO(map(2, 0), EAGAIN);
  CHECK_ERRNO(sbrk(2 * kPage), ENOMEM);
  const int segment = shmget(IPC_PRIVATE, 2 * kPage, 0600);
  const int refusal = shmat(segment, NULL, 0) == MAP_FAILED ? errno : 0;
  CHECK(shmctl(segment, IPC_RMID, NULL) == 0 && refusal == EAGAIN);
  CHECK(map(1, 0) != MAP_FAILED);
  CHECK_EQ(munlockall(), 0);
  CHECK(map(4, MAP_LOCKED) != MAP_FAILED);
}
