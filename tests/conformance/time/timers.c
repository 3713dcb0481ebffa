// alarm, itimers and POSIX timers, with overruns.
#include <signal.h>
#include <sys/time.h>

#include "check.h"

static volatile sig_atomic_t count;
static void on_signal(int signal) {
  (void)signal;
  ++count;
}

static void check_itimers(void) {
  CHECK_EQ(alarm(100), 0);
  CHECK_EQ(alarm(0), 100);
  signal(SIGALRM, on_signal);
  int64_t start = now_ns();
  struct itimerval every = {{0, 5000}, {0, 5000}};
  struct itimerval off = {0};
  CHECK_EQ(setitimer(ITIMER_REAL, &every, NULL), 0);
  while (count < 3) {
    pause();
  }
  CHECK(now_ns() - start >= 15 * MS && now_ns() - start < 15 * MS + slack_ns());
  CHECK_EQ(setitimer(ITIMER_REAL, &off, &every), 0);
  CHECK_EQ(every.it_interval.tv_usec, 5000);

  signal(SIGPROF, on_signal);
  count = 0;
  CHECK_EQ(setitimer(ITIMER_PROF, &(struct itimerval){.it_value = {0, 20000}}, NULL), 0);
  sleep_ms(50);
  CHECK_EQ(count, 0);
  while (count == 0) {
    getppid();
  }
}

static void check_overruns(void) {
  sigset_t set = only(SIGUSR1);
  sigprocmask(SIG_BLOCK, &set, NULL);
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_SIGNAL, .sigev_signo = SIGUSR1, .sigev_value.sival_int = 7};
  CHECK_EQ(timer_create(CLOCK_MONOTONIC, &event, &timer), 0);
  int64_t start = now_ns();
  CHECK_EQ(timer_settime(timer, 0, &(struct itimerspec){{0, 100000}, {0, 100000}}, NULL), 0);
  sleep_ms(20);
  siginfo_t info;
  CHECK_EQ(sigwaitinfo(&set, &info), SIGUSR1);
  CHECK(info.si_code == SI_TIMER && info.si_value.sival_int == 7);
  CHECK(info.si_overrun >= 199 && info.si_overrun < (now_ns() - start) / 100000);
  CHECK_EQ(timer_getoverrun(timer), info.si_overrun);
  CHECK_EQ(timer_delete(timer), 0);
}

static void on_thread_timer(union sigval value) { count = value.sival_int; }

static void check_thread_notification(void) {
  timer_t timer;
  struct sigevent event = {.sigev_notify = SIGEV_THREAD, .sigev_value.sival_int = 99};
  event.sigev_notify_function = on_thread_timer;
  CHECK_EQ(timer_create(CLOCK_REALTIME, &event, &timer), 0);
  struct itimerspec when = {.it_value = timespec_of(clock_ns(CLOCK_REALTIME) + 5 * MS)};
  CHECK_EQ(timer_settime(timer, TIMER_ABSTIME, &when, NULL), 0);
  while (count != 99) {
    sleep_ms(1);
  }
  CHECK_EQ(timer_gettime(timer, &when), 0);
  CHECK_EQ(when.it_value.tv_nsec, 0);
}

int main(void) {
  check_itimers();
  check_overruns();
  check_thread_notification();
}
