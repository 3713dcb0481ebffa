// A loop that changes nothing is charged as it goes: its timers on CPU time are punctual, others can watch its clock,
// and it pays nothing while it is stopped.
// guest-only: a busy host does not leave a core to the loop
// guest-options: --cpu modelled
// also-on-cores: 3

#include <sys/resource.h>
#include <sys/time.h>

#include "check.h"

static volatile sig_atomic_t fired;

static void on_timer(int number) { fired = number; }

static int64_t time_used_by(pid_t process) {
  clockid_t clock;
  CHECK_EQ(clock_getcpuclockid(process, &clock), 0);
  return clock_ns(clock);
}

static pid_t start_spinner(void) {
  const pid_t child = fork();
  while (child == 0 && !fired) {
  }
  return child;
}

int main(void) {
  const pid_t first = start_spinner();
  sleep_ms(700);
  CHECK_EQ((time_used_by(first) + 5 * MS) / (10 * MS), 70);
  kill(first, SIGSTOP);
  sleep_ms(300);
  CHECK_EQ((time_used_by(first) + 5 * MS) / (10 * MS), 70);
  kill(first, SIGCONT);
  sleep_ms(300);
  kill(first, SIGKILL);
  struct rusage usage;
  CHECK_EQ(wait4(first, NULL, 0, &usage), first);
  CHECK_EQ((usage.ru_utime.tv_sec * 1000000 + usage.ru_utime.tv_usec + 5000) / 10000, 100);

  signal(SIGPROF, on_timer);
  const int64_t began = now_ns();
  CHECK_EQ(setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {1, 100000}}, NULL), 0);
  while (!fired) {
  }
  CHECK_EQ((now_ns() - began + 5 * MS) / (10 * MS), 110);
  return 0;
}
