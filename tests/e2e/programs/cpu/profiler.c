#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>
static __thread volatile int part;
static volatile int samples[2];
static void on_sample(int signal) { ++samples[part]; }
static void work(void);
int main(void) {
  signal(SIGPROF, on_sample);
  setitimer(ITIMER_PROF, &(struct itimerval){{0, 1100}, {0, 1100}}, 0);
  work();
  printf("%f", samples[1] / (double)(samples[0] + samples[1]));
}
