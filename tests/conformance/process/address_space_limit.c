// A program that sizes a reservation by RLIMIT_AS, as MariaDB does, gets it.

#include <sys/mman.h>
#include <sys/resource.h>

#include "check.h"

int main(void) {
  struct rlimit limit;
  CHECK_EQ(getrlimit(RLIMIT_AS, &limit), 0);
  const size_t size = limit.rlim_cur == RLIM_INFINITY ? 8ULL << 40 : limit.rlim_cur / 4;
  char* reserved = mmap(NULL, size, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  CHECK(reserved != MAP_FAILED);
  CHECK_EQ(mprotect(reserved, 4096, PROT_READ | PROT_WRITE), 0);
  reserved[0] = 1;
  return 0;
}
