// RLIMIT_AS and RLIMIT_DATA refuse each way of growing, and only growing.

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/shm.h>

#include "check.h"

enum { kMiB = 1 << 20, kOpen = PROT_READ | PROT_WRITE };

static char* map(char* at, size_t size, int protection, int flags) {
  return mmap(at, size, protection, flags | MAP_ANONYMOUS, -1, 0);
}

static void check_limit(int resource) {
  CHECK_EQ(setrlimit(resource, &(struct rlimit){64 * kMiB, RLIM_INFINITY}), 0);
  char* first = map(NULL, 56 * kMiB, kOpen, MAP_PRIVATE);
  CHECK(first != MAP_FAILED);
  CHECK_ERRNO(map(NULL, 9 * kMiB, kOpen, MAP_PRIVATE), ENOMEM);
  CHECK_ERRNO(mremap(first, 56 * kMiB, 65 * kMiB, MREMAP_MAYMOVE), ENOMEM);
  CHECK_ERRNO(sbrk(9 * kMiB), ENOMEM);
  CHECK(map(first, 56 * kMiB, kOpen, MAP_PRIVATE | MAP_FIXED) == first);

  const int counts_all = resource == RLIMIT_AS;
  CHECK_EQ(map(NULL, 9 * kMiB, kOpen, MAP_SHARED) == MAP_FAILED, counts_all);
  CHECK_EQ(map(NULL, 9 * kMiB, kOpen, MAP_PRIVATE | MAP_GROWSDOWN) == MAP_FAILED, counts_all);
  const int segment = shmget(IPC_PRIVATE, 9 * kMiB, 0600);
  void* attached = shmat(segment, NULL, 0);
  CHECK_EQ(shmctl(segment, IPC_RMID, NULL), 0);
  CHECK_EQ(attached == MAP_FAILED, counts_all);
  char* closed = map(NULL, 9 * kMiB, PROT_NONE, MAP_PRIVATE);
  CHECK_EQ(closed == MAP_FAILED, counts_all);
  if (!counts_all) {
    CHECK_ERRNO(mprotect(closed, 9 * kMiB, kOpen), ENOMEM);
    CHECK_EQ(mprotect(closed, kMiB, kOpen), 0);
  }

  CHECK_EQ(setrlimit(resource, &(struct rlimit){32 * kMiB, RLIM_INFINITY}), 0);
  CHECK_EQ(mprotect(first, 56 * kMiB, kOpen), 0);
  CHECK(mremap(first, 56 * kMiB, kMiB, 0) == first);
  CHECK(map(NULL, 9 * kMiB, kOpen, MAP_PRIVATE) != MAP_FAILED);
}

int main(void) {
  const pid_t child = fork();
  check_limit(child == 0 ? RLIMIT_AS : RLIMIT_DATA);
  return child == 0 ? 0 : wait_for(child);
}
