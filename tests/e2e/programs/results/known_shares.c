// Between system calls, spends about a microsecond in `light` and three in `heavy`, and prints how long each took.
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

#define APART __attribute__((noinline))

static volatile long sum;
static long took[2];

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

static inline __attribute__((always_inline)) void count_up(int rounds) {
  for (int round = 0; round < rounds; ++round) {
    sum += round;
  }
}

APART static void light(void) { count_up(1000); }
APART static void heavy(void) { count_up(3000); }

APART static int compare(const void* one, const void* other) {
  for (int round = 0; round < 5000; ++round) {
    const long before = now();
    const long began = now();
    light();
    const long between = now();
    heavy();
    const long of_a_clock_read = began - before;
    took[1] += now() - between - of_a_clock_read;
    took[0] += between - began - of_a_clock_read;
    sum += getppid();
  }
  return one < other;
}

static void on_signal(int number) {
  qsort(took, 2, 1, compare);  // NOLINT(bugprone-signal-handler): it is only ever raised.
  sum += number;
}

int main(void) {
  signal(SIGUSR1, on_signal);
  raise(SIGUSR1);
  printf("%ld %ld\n", took[0], took[1]);
}
