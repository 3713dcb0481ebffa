// An exec deletes POSIX timers with their pending signals, and keeps every other pending signal.
#include "check.h"

static void start_timer(int signal, int notify) {
  struct sigevent event = {.sigev_notify = notify, .sigev_signo = signal};
  event._sigev_un._tid = gettid();
  timer_t timer;
  CHECK_EQ(timer_create(CLOCK_MONOTONIC, &event, &timer), 0);
  CHECK_EQ(timer_settime(timer, 0, &(struct itimerspec){.it_value = timespec_of(1)}, NULL), 0);
  for (sigset_t pending; sigpending(&pending) == 0 && !sigismember(&pending, signal);) {
    sleep_ms(1);
  }
}

int main(int count, char** words) {
  sigset_t all;
  sigfillset(&all);
  if (count == 1) {
    CHECK_EQ(sigprocmask(SIG_BLOCK, &all, NULL), 0);
    start_timer(SIGPROF, SIGEV_SIGNAL);
    start_timer(SIGUSR1, SIGEV_THREAD_ID);
    start_timer(SIGRTMIN, SIGEV_SIGNAL);
    CHECK_EQ(kill(getpid(), SIGRTMIN), 0);
    execl(words[0], words[0], "again", NULL);
    CHECK(!"the exec returned");
  }
  siginfo_t info;
  CHECK_EQ(sigtimedwait(&all, &info, &(struct timespec){0, 0}), SIGRTMIN);
  CHECK_EQ(info.si_code, SI_USER);
  CHECK_ERRNO(sigtimedwait(&all, &info, &(struct timespec){0, 0}), EAGAIN);
}
