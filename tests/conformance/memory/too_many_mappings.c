// A process that maps without end, and with no pause, is refused near max_map_count and can carry on.
// guest-only: a host's limit may be too high to reach
// guest-options: --copies 2
#include "files.h"
#include "pages.h"

int main(void) {
  const long limit = atol(text_of("/proc/sys/vm/max_map_count"));
  char* memory = map_pages(2 * limit);
  long pieces = 0;
  while (mprotect(memory + pieces * PAGE, PAGE, PROT_READ) == 0) {
    pieces += 2;
  }
  CHECK(errno == ENOMEM && pieces > limit - 100 && pieces <= limit);
  CHECK_ERRNO(munmap(memory + (limit + 1) * PAGE, PAGE), ENOMEM);
  CHECK_ERRNO(mmap(NULL, PAGE, PROT_NONE, ANONYMOUS, -1, 0), ENOMEM);
  CHECK_EQ(munmap(memory, 2 * limit * PAGE), 0);
  map_pages(1)[0] = 1;
}
