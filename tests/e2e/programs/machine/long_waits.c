// Two threads wait for an hour, in a loop with several places at which it can be stopped.
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static volatile int rang;

static void ring(int number) { rang = number; }

__attribute__((noinline)) static int has_rung(void) {
  for (volatile int step = 0; step < 7; ++step) {
  }
  return rang;
}

static void* await(void* unused) {
  while (!has_rung()) {
  }
  return unused;
}

int main(void) {
  pthread_t other;
  signal(SIGALRM, ring);
  alarm(3600);
  pthread_create(&other, NULL, await, NULL);
  await(NULL);
  pthread_join(other, NULL);
  printf("rang");
}
