#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <time.h>
int main(void) {
  const int times = open("times", O_WRONLY | O_CREAT, 0644);
  if (sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){50}) != 0) return 1;
  for (struct timespec now; clock_gettime(CLOCK_MONOTONIC, &now) == 0;) {
    dprintf(times, "%f\n", now.tv_sec - 100 + now.tv_nsec / 1e9);
    for (volatile int step = 0; step < 20000; ++step) {
    }
  }
}
