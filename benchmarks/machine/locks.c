// The nanoseconds for each turn of threads that share a lock, for judging how bursts are cut on several cores.
// Usage: machine-locks THREADS KIND HOLD BETWEEN. KIND is 0 for a mutex, 1 for an adaptive one and 2 for a spin lock.
// The last two are in steps of about a nanosecond. Give a guest as many cores as threads, which are eight at most.

#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER, adaptive = PTHREAD_ADAPTIVE_MUTEX_INITIALIZER_NP;
static pthread_spinlock_t spin;
static int kind, hold, between, turns;
static void compute(int ns) {
  for (int step = 0; step < ns; ++step) __asm__ volatile(".rept 40; nop; .endr");
}
static void* work(void* seed) {
  unsigned long x = (unsigned long)seed;
  for (int turn = 0; turn < turns; ++turn) {
    kind == 2 ? pthread_spin_lock(&spin) : pthread_mutex_lock(kind ? &adaptive : &mutex);
    compute(hold);
    kind == 2 ? pthread_spin_unlock(&spin) : pthread_mutex_unlock(kind ? &adaptive : &mutex);
    x = x * 6364136223846793005 + 1442695040888963407;
    compute((x >> 33) % (2 * between + 1));
  }
  return 0;
}
static double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec * 1e9 + t.tv_nsec;
}
int main(int count, char** arguments) {
  if (count != 5 || atoi(arguments[1]) < 1 || atoi(arguments[1]) > 8) {
    return 2;
  }
  int threads = atoi(arguments[1]);
  kind = atoi(arguments[2]);
  hold = atoi(arguments[3]);
  between = atoi(arguments[4]);
  pthread_spin_init(&spin, 0);
  turns = 20000000 / (threads * hold + between + 100) / (threads > 2 ? 2 : 1);
  pthread_t handles[8];
  double start = now();
  for (long i = 0; i < threads; ++i) pthread_create(handles + i, 0, work, (void*)(i + 1));
  for (int i = 0; i < threads; ++i) pthread_join(handles[i], 0);
  printf("%.1f\n", (now() - start) / turns);
}
