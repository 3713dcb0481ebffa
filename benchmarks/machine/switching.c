// machine-switching WAY COUNT: a model of 18 guests that share one fixed address and wake COUNT times in all. It
// compares ways of giving each its turn, and prints the microseconds for each wake-up. Run it on one core.

#include <linux/futex.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "workload.h"

// The data's address and size are those of Debian's etcd.
enum { kGuests = 18, kWorker = kGuests, kPage = 4096, kDataBytes = 180 * kPage, kHeapBytes = 1000 * kPage };
static char* const kData = (char*)0x181d000;

static atomic_int* turns;
static int counters[kGuests + 1];
static int pipes[kGuests + 1][2];

static char* fill(char* place, size_t size) {
  char* memory =
      mmap(place, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | (place ? MAP_FIXED : 0), -1, 0);
  require(memory != MAP_FAILED);
  return memset(memory, 1, size);
}

static void work(volatile char* heap) {
  for (size_t index = 0; index < 100; ++index) {
    ++heap[index * 10 * kPage + index * 64 % kPage];
  }
  for (size_t index = 0; index < 30; ++index) {
    ++((volatile char*)kData)[index * (6 * kPage + 64)];
  }
}

static double microseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return (double)now.tv_sec * 1e6 + (double)now.tv_nsec / 1e3;
}

static void report(double began, long count) { printf("%.2f\n", (microseconds() - began) / (double)count); }

// In a chain each guest wakes the next, and otherwise the worker.
static void run_processes(long count, void (*post)(int), void (*await)(int), int chained) {
  turns = mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (int party = 0; party <= kWorker; ++party) {
    counters[party] = eventfd(0, 0);
    require(pipe(pipes[party]) == 0);
  }
  for (int guest = 0; guest < kGuests; ++guest) {
    if (fork() == 0) {
      prctl(PR_SET_PDEATHSIG, SIGKILL);
      fill(kData, kDataBytes);
      for (char* heap = fill(NULL, kHeapBytes);; post(chained ? guest + 1 : kWorker)) {
        await(guest);
        work(heap);
      }
    }
  }
  sleep(1);
  const double began = microseconds();
  for (long done = 0; done < count; done += chained ? kGuests : 1) {
    post((int)(done % kGuests));
    await(kWorker);
  }
  report(began, count);
}

static void post_futex(int party) {
  turns[party] = 1;
  syscall(SYS_futex, &turns[party], FUTEX_WAKE, 1);
}

static void await_futex(int party) {
  while (atomic_exchange(&turns[party], 0) == 0) {
    syscall(SYS_futex, &turns[party], FUTEX_WAIT, 0, party == kWorker ? &(struct timespec){0, 100000000} : NULL);
  }
}

static void post_counter(int party) { require(eventfd_write(counters[party], 1) == 0); }
static void await_counter(int party) { require(eventfd_read(counters[party], &(eventfd_t){0}) == 0); }
static void post_pipe(int party) { require(write(pipes[party][1], "", 1) == 1); }
static void await_pipe(int party) { require(read(pipes[party][0], &(char){0}, 1) == 1); }

static void by_futex(long count) { run_processes(count, post_futex, await_futex, 0); }
static void by_chain(long count) { run_processes(count, post_futex, await_futex, 1); }
static void by_eventfd(long count) { run_processes(count, post_counter, await_counter, 0); }
static void by_pipe(long count) { run_processes(count, post_pipe, await_pipe, 0); }

static void move_data(char* from, char* to) {
  require(mremap(from, kDataBytes, kDataBytes, MREMAP_MAYMOVE | MREMAP_FIXED, to) == to);
}

static void by_mremap(long count) {
  char *heaps[kGuests], *parked[kGuests];
  for (int guest = 0; guest < kGuests; ++guest) {
    heaps[guest] = fill(NULL, kHeapBytes);
    parked[guest] = fill(kData + ((guest + 1L) << 32), kDataBytes);
  }
  const double began = microseconds();
  for (long done = 0; done < count; ++done) {
    move_data(parked[done % kGuests], kData);
    work(heaps[done % kGuests]);
    move_data(kData, parked[done % kGuests]);
  }
  report(began, count);
}

int main(int argc, char** argv) {
  static const struct Workload kWays[] = {{"futex", by_futex}, {"chain", by_chain},   {"eventfd", by_eventfd},
                                          {"pipe", by_pipe},   {"mremap", by_mremap}, {NULL, NULL}};
  return run_workload(kWays, argc, argv);
}
