#include <pthread.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
static volatile unsigned long shared;
static void* stir(void* factor) {
  for (;;) shared = shared * (long)factor + 1;
}
int main(void) {
  pthread_t thread;
  pthread_create(&thread, NULL, stir, (void*)3);
  pthread_create(&thread, NULL, stir, (void*)5);
  for (struct timespec now; usleep(7000) == 0; fflush(stdout)) {
    clock_gettime(CLOCK_MONOTONIC, &now);
    printf("%lu %ld\n", shared, now.tv_nsec);
  }
}
