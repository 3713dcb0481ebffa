// A loop that waits for whatever time is left, until the clock has passed a deadline, ends. Python's timeouts are such
// loops, and a clock that stands still exactly on the deadline would keep them going.

#include <poll.h>
#include <sys/select.h>

#include "check.h"

static void wait_by_poll(int64_t left) { CHECK_EQ(poll(NULL, 0, (left + MS - 1) / MS), 0); }
static void wait_by_select(int64_t left) {
  CHECK_EQ(select(0, NULL, NULL, NULL, &(struct timeval){0, left / 1000}), 0);
}
static void wait_by_sleep(int64_t left) { CHECK_EQ(nanosleep(&(struct timespec){0, left}, NULL), 0); }

int main(void) {
  void (*const ways[])(int64_t) = {wait_by_poll, wait_by_select, wait_by_sleep};
  for (int way = 0; way < 3; ++way) {
    const int64_t deadline = now_ns() + 20 * MS;
    int rounds = 0;
    for (int64_t now = now_ns(); now <= deadline; now = now_ns()) {
      ways[way](deadline - now);
      CHECK(++rounds < 100);
    }
    CHECK(now_ns() - deadline < slack_ns());
  }
  return 0;
}
