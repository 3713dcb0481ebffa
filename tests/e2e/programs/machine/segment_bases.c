// Each thread sets its own bases by instruction, and must find them again after each way of being stopped.
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <time.h>

static void* keep_bases(void* base) {
  void *usual, *fs, *gs;
  struct timespec now;
  long call = SYS_nanosleep;
  clock_gettime(CLOCK_MONOTONIC, &now);
  __asm__ volatile("rdfsbase %0; wrfsbase %1; wrgsbase %1" : "=&r"(usual) : "r"(base));
  __asm__ volatile("syscall" : "+a"(call) : "D"(&(struct timespec){1}), "S"(0) : "rcx", "r11", "memory");
  clock_gettime(CLOCK_MONOTONIC, &now);
  __asm__ volatile("rdfsbase %0; rdgsbase %1; wrfsbase %2" : "=&r"(fs), "=&r"(gs) : "r"(usual));
  printf("%d", fs == base && gs == base);
  return NULL;
}

int main(void) {
  static long bases[2][64];
  pthread_t other;
  pthread_create(&other, NULL, keep_bases, bases[0]);
  keep_bases(bases[1]);
  pthread_join(other, NULL);
}
