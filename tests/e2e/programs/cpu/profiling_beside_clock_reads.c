#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <time.h>
#include <ucontext.h>
asm("calls: .rept 24; call leaf; .endr; leaf: ret");
extern char calls[];
static volatile int samples, seen;
static void on_sample(int number, siginfo_t* info, void* context) {
  const unsigned long offset = ((ucontext_t*)context)->uc_mcontext.gregs[REG_RIP] - (long)calls;
  seen |= offset > 0 && offset < 24 * 5 ? 1 << offset / 5 : 0;
  ++samples;
}
int main(void) {
  sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = on_sample, .sa_flags = SA_SIGINFO}, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 5}, {0, 5}}, 0);
  while (samples < 1000) {
    clock_gettime(CLOCK_MONOTONIC, &(struct timespec){0});
    ((void (*)(void))calls)();
  }
  printf("%d", __builtin_popcount(seen));
}
