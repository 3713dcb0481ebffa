// What outlives an exec: ignored signals, the mask, pending signals, alarms and descriptors without close-on-exec.
#include <fcntl.h>
#include <signal.h>
#include <sys/prctl.h>

#include "check.h"

static void do_nothing(int signal) { (void)signal; }

static void check_after_exec(void) {
  sigset_t set;
  CHECK(signal(SIGUSR1, SIG_DFL) == SIG_DFL && signal(SIGUSR2, SIG_DFL) == SIG_IGN);
  CHECK(sigpending(&set) == 0 && sigismember(&set, SIGHUP));
  CHECK(alarm(0) > 900);
  CHECK_EQ(fcntl(50, F_GETFD), 0);
  CHECK_ERRNO(fcntl(51, F_GETFD), EBADF);
  char name[16];
  CHECK(prctl(PR_GET_NAME, name) == 0 && strcmp(name, "exe") == 0);
}

int main(int count, char** arguments) {
  if (count > 1) {
    check_after_exec();
    return 0;
  }
  signal(SIGUSR1, do_nothing);
  signal(SIGUSR2, SIG_IGN);
  sigset_t set = only(SIGHUP);
  sigprocmask(SIG_BLOCK, &set, NULL);
  raise(SIGHUP);
  alarm(1000);
  CHECK(dup2(2, 50) == 50 && dup3(2, 51, O_CLOEXEC) == 51);
  execl("/proc/self/exe", arguments[0], "again", NULL);
  return 1;
}
