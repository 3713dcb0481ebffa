// In each round, all threads come for the lock at one instant. It prints how long their holds take together, and how
// long after the first of them the last has finished.
#include "hidden_work.h"

enum { kThreads = 32, kRounds = 300 };
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static long finished[kRounds][kThreads];

static void hold(void) {
  for (long step = 0, product = 3; step < 500; ++step) asm volatile("imul %0, %0" : "+r"(product));
}

static void* work(void* number) {
  for (int round = 0; round < kRounds; ++round) {
    struct timespec time = {101, round * 3000000L};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, 0);
    pthread_mutex_lock(&lock);
    hold();
    pthread_mutex_unlock(&lock);
    clock_gettime(CLOCK_MONOTONIC, &time);
    finished[round][(long)number] = time.tv_nsec;
  }
}

int main(void) {
  pthread_t threads[kThreads];
  for (long each = 0; each < kThreads; ++each) pthread_create(threads + each, 0, work, (void*)each);
  for (int each = 0; each < kThreads; ++each) pthread_join(threads[each], 0);
  for (int round = 0; round < kRounds; ++round) {
    long first = finished[round][0], last = first;
    for (int each = 1; each < kThreads; ++each) {
      first = finished[round][each] < first ? finished[round][each] : first;
      last = finished[round][each] > last ? finished[round][each] : last;
    }
    TIME(for (int each = 1; each < kThreads; ++each) hold());
    printf("%g\n", (last - first) / 1e9);
  }
}
