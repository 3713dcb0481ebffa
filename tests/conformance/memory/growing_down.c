// A mapping of MAP_GROWSDOWN grows for the program and for its calls, up to the stack's limit or a neighbour's gap.

#include <setjmp.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "check.h"

enum { kPage = 4096, kMiB = 1 << 20, kFixed = MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED };

static sigjmp_buf back;

static void on_fault(int number) { siglongjmp(back, number); }

static int can_store(volatile char* place) {
  if (sigsetjmp(back, 1) != 0) {
    return 0;
  }
  *place = 1;
  return 1;
}

int main(void) {
  signal(SIGSEGV, on_fault);
  char* room = mmap(NULL, 8 * kMiB, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  char* top = room + 8 * kMiB;
  CHECK_EQ(munmap(room + kPage, 8 * kMiB - kPage), 0);
  CHECK(mmap(top - kPage, kPage, PROT_READ | PROT_WRITE, kFixed | MAP_GROWSDOWN, -1, 0) == top - kPage);
  CHECK_EQ(setrlimit(RLIMIT_STACK, &(struct rlimit){2 * kMiB, 8 * kMiB}), 0);

  CHECK(can_store(top - kPage - 1));
  CHECK_EQ(*(volatile char*)(top - 9 * kPage), 0);
  CHECK_EQ(uname((struct utsname*)(top - 20 * kPage)), 0);
  CHECK_EQ(msync(top - 20 * kPage, 20 * kPage, MS_ASYNC), 0);
  CHECK_ERRNO(msync(top - 21 * kPage, kPage, MS_ASYNC), ENOMEM);
  CHECK(can_store(top - 2 * kMiB) && !can_store(top - 2 * kMiB - 1));

  CHECK_EQ(setrlimit(RLIMIT_STACK, &(struct rlimit){8 * kMiB, 8 * kMiB}), 0);
  CHECK(can_store(room + kPage + kMiB) && !can_store(room + kPage + kMiB - 1));
  CHECK_ERRNO(mmap(NULL, kPage, PROT_READ, MAP_SHARED | MAP_ANONYMOUS | MAP_GROWSDOWN, -1, 0), EINVAL);
  return 0;
}
