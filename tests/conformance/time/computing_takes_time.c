// Computing shows in the clock and as user time, and calls as system time. ITIMER_VIRTUAL counts only the first.
// guest-options: --cpu modelled
#include <sys/resource.h>
#include <sys/time.h>
#include <sys/times.h>

#include "check.h"

static volatile int rang;

static void on_timer(int signal) { rang = signal; }

static int64_t nanoseconds_of(struct timeval time) { return time.tv_sec * 1000 * MS + time.tv_usec * 1000; }

struct use {
  int64_t elapsed, user, system;
};

static struct use use_so_far(void) {
  struct rusage usage;
  CHECK_EQ(getrusage(RUSAGE_SELF, &usage), 0);
  return (struct use){now_ns(), nanoseconds_of(usage.ru_utime), nanoseconds_of(usage.ru_stime)};
}

static struct use use_of(void (*work)(int), int rounds) {
  const struct use before = use_so_far();
  work(rounds);
  const struct use after = use_so_far();
  return (struct use){after.elapsed - before.elapsed, after.user - before.user, after.system - before.system};
}

static void compute(int rounds) {
  for (volatile int round = 0; round < rounds; ++round) {
  }
}

static void copy_zeros(int rounds) {
  static char block[1 << 20];
  FILE* zeros = fopen("/dev/zero", "r");
  for (int round = 0; round < rounds; ++round) {
    CHECK_EQ(read(fileno(zeros), block, sizeof block), sizeof block);
  }
  fclose(zeros);
}

int main(void) {
  const struct use little = use_of(compute, 10000000);
  const struct use much = use_of(compute, 100000000);
  CHECK(much.user > 10 * MS && much.user > much.system && much.elapsed > much.user / 2);
  const struct use copying = use_of(copy_zeros, 2000);
  CHECK(copying.system > 5 * MS && copying.system > copying.user);
  struct tms ticks;
  times(&ticks);
  CHECK(ticks.tms_utime > 0 && ticks.tms_stime > 0);

  if (in_guest()) {
    CHECK(much.user > 9 * little.user && much.user < 11 * little.user);
    CHECK(llabs(much.elapsed - much.user - much.system) < 10000);
    signal(SIGVTALRM, on_timer);
    CHECK_EQ(setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_value = {0, 2000}}, NULL), 0);
    copy_zeros(500);
    CHECK(!rang);
    compute(50000000);
    CHECK(rang);
  }
}
