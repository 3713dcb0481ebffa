// Standard signals merge, real-time ones queue in order, and every way of waiting sees them.
#include <poll.h>
#include <signal.h>
#include <sys/signalfd.h>

#include "check.h"

static volatile sig_atomic_t handled;
static void note(int signal) { handled = signal; }

static void check_order(const sigset_t* all) {
  for (int value = 1; value <= 2; ++value) {
    CHECK_EQ(sigqueue(getpid(), SIGRTMIN, (union sigval){value}), 0);
    CHECK_EQ(kill(getpid(), SIGUSR2), 0);
  }
  sigset_t pending;
  CHECK(sigpending(&pending) == 0 && sigismember(&pending, SIGUSR2));
  siginfo_t info;
  CHECK_EQ(sigwaitinfo(all, &info), SIGUSR2);
  CHECK(info.si_code == SI_USER && info.si_pid == getpid() && info.si_uid == getuid());
  for (int value = 1; value <= 2; ++value) {
    CHECK_EQ(sigwaitinfo(all, &info), SIGRTMIN);
    CHECK(info.si_code == SI_QUEUE && info.si_value.sival_int == value);
  }
  CHECK_ERRNO(sigtimedwait(all, &info, &(struct timespec){0, MS}), EAGAIN);
}

static void check_signalfd(const sigset_t* all) {
  int fd = signalfd(-1, all, SFD_NONBLOCK);
  struct signalfd_siginfo record;
  CHECK_ERRNO(read(fd, &record, sizeof record), EAGAIN);
  pid_t child = fork();
  if (child == 0) {
    sleep_ms(2);
    _exit(3);
  }
  CHECK_EQ(poll(&(struct pollfd){fd, POLLIN, 0}, 1, -1), 1);
  CHECK_EQ(read(fd, &record, sizeof record), sizeof record);
  CHECK(record.ssi_signo == SIGCHLD && (pid_t)record.ssi_pid == child && record.ssi_status == 3);
}

static void check_temporary_masks(void) {
  sigset_t none, after;
  sigemptyset(&none);
  signal(SIGHUP, note);
  raise(SIGHUP);
  CHECK_EQ(handled, 0);
  CHECK_ERRNO(sigsuspend(&none), EINTR);
  CHECK_EQ(handled, SIGHUP);
  handled = 0;
  raise(SIGHUP);
  CHECK_EQ(handled, 0);
  CHECK_ERRNO(ppoll(NULL, 0, NULL, &none), EINTR);
  CHECK_EQ(handled, SIGHUP);
  CHECK_EQ(ppoll(NULL, 0, &(struct timespec){0, MS}, &none), 0);
  CHECK(sigprocmask(SIG_BLOCK, NULL, &after) == 0 && sigismember(&after, SIGHUP));
  raise(SIGHUP);
  signal(SIGHUP, SIG_IGN);
  CHECK(sigpending(&after) == 0 && !sigismember(&after, SIGHUP));
}

int main(void) {
  sigset_t all;
  sigfillset(&all);
  sigprocmask(SIG_BLOCK, &all, NULL);
  check_order(&all);
  check_signalfd(&all);
  check_temporary_masks();
  CHECK_ERRNO(kill(getpid(), 65), EINVAL);
  CHECK_ERRNO(sigaction(SIGKILL, &(struct sigaction){.sa_handler = note}, NULL), EINVAL);
}
