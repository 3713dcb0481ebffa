// The break grows, shrinks to zeroed pages, and refuses the impossible.
#include "pages.h"

int main(void) {
  char* start = sbrk(0);
  CHECK_EQ(sbrk(100 * PAGE), start);
  start[50 * PAGE] = 1;
  CHECK_EQ(brk(start + PAGE), 0);
  CHECK(!is_readable(start + 50 * PAGE));
  CHECK_EQ(brk(start + 100 * PAGE), 0);
  CHECK_EQ(start[50 * PAGE], 0);
  CHECK_ERRNO(brk(start + (1L << 46)), ENOMEM);
  CHECK_EQ(sbrk(0), start + 100 * PAGE);
  return 0;
}
