// machine-workloads NAME COUNT: does one small thing COUNT times, for costs.py to time from outside.

#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
#include <x86intrin.h>

#include "workload.h"

static void call(long count) {
  while (count-- > 0) {
    require(getppid() > 0);
  }
}

static void call_after_x87(long count) {
  volatile long double value = (long double)count;
  require(value / 3 >= 0);
  call(count);
}

static void read_clock(long count) {
  for (struct timespec now; count > 0; --count) {
    require(clock_gettime(CLOCK_MONOTONIC, &now) == 0);
  }
}

static void read_counter(long count) {
  while (count-- > 0) {
    require(__rdtsc() > 0);
  }
}

static void* yield(void* count) {
  for (long left = (long)count; left > 0; --left) {
    sched_yield();
  }
  return NULL;
}

static void switch_threads(long count) {
  pthread_t other;
  require(pthread_create(&other, NULL, yield, (void*)(count / 2)) == 0);
  yield((void*)(count / 2));
  require(pthread_join(other, NULL) == 0);
}

static void switch_processes(long count) {
  const pid_t child = fork();
  yield((void*)(count / 2));
  require(child == 0 || wait(NULL) == child);
}

static void map_and_touch(long count) {
  while (count-- > 0) {
    char* page = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    page[0] = 1;
    require(munmap(page, 4096) == 0);
  }
}

static void fork_and_wait(long count) {
  while (count-- > 0) {
    const pid_t child = fork();
    if (child == 0) {
      _exit(0);
    }
    require(wait(NULL) == child);
  }
}

// With about as many mappings as a redis server, once every other guest has as many.
static void fork_when_grown(long count) {
  for (int index = 0; index < 100; ++index) {
    require(mmap(NULL, 4096, index % 2 == 0 ? PROT_READ : PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) != MAP_FAILED);
  }
  usleep(10000);
  fork_and_wait(count);
  usleep(10000);
}

static void compute(long count) {
  for (unsigned long state = 1; count > 0; --count) {
    state = state * 6364136223846793005U + 1;
    asm volatile("" : "+r"(state));
  }
}

int main(int argc, char** argv) {
  static const struct Workload kWorkloads[] = {{"call", call},
                                               {"call-after-x87", call_after_x87},
                                               {"clock", read_clock},
                                               {"rdtsc", read_counter},
                                               {"threads", switch_threads},
                                               {"processes", switch_processes},
                                               {"map", map_and_touch},
                                               {"fork", fork_and_wait},
                                               {"fork-when-grown", fork_when_grown},
                                               {"compute", compute},
                                               {NULL, NULL}};
  return run_workload(kWorkloads, argc, argv);
}
