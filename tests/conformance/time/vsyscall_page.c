// The fixed page through which old programs read the time gives the guest's own, in a child too.
// guest-only: many hosts have turned the page off

#include <sys/time.h>

#include "check.h"

static void check_page(void) {
  const uintptr_t page = 0xffffffffff600000;
  const int64_t before = clock_ns(CLOCK_REALTIME);
  struct timeval now;
  CHECK_EQ(((long (*)(struct timeval*, void*))page)(&now, NULL), 0);
  const int64_t read = now.tv_sec * 1000 * MS + now.tv_usec * 1000;
  CHECK(read > before - 1000 && read <= clock_ns(CLOCK_REALTIME));

  time_t stored = 0;
  CHECK_EQ(((long (*)(time_t*))(page + 1024))(&stored), now.tv_sec);
  CHECK_EQ(stored, now.tv_sec);

  unsigned core = 9, node = 9;
  CHECK_EQ(((long (*)(unsigned*, unsigned*))(page + 2048))(&core, &node), 0);
  CHECK_EQ(core + node, 0);
}

int main(void) {
  check_page();
  const pid_t child = fork();
  check_page();
  return child != 0 ? wait_for(child) : 0;
}
