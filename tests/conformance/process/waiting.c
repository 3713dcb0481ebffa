// Zombies, orphans, subreapers and an ignored SIGCHLD.
#include <signal.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include "check.h"

static pid_t exit_soon(int code) {
  pid_t child = fork();
  if (child == 0) {
    sleep_ms(2);
    _exit(code);
  }
  return child;
}

static void check_orphan(void) {
  CHECK_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  int ready[2];
  CHECK_EQ(pipe(ready), 0);
  pid_t child = fork();
  if (child == 0) {
    if (fork() == 0) {
      prctl(PR_SET_PDEATHSIG, SIGTERM);
      close(ready[1]);
      pause();
    }
    char byte;
    close(ready[1]);
    _exit(setsid() != getpid() || read(ready[0], &byte, 1) != 0);
  }
  close(ready[1]);
  CHECK_EQ(wait_for(child), 0);
  int status;
  CHECK(wait(&status) > 0 && WIFSIGNALED(status) && WTERMSIG(status) == SIGTERM);
}

int main(void) {
  CHECK_ERRNO(wait(NULL), ECHILD);
  pid_t child = exit_soon(300);
  siginfo_t info;
  CHECK_EQ(waitid(P_PID, child, &info, WEXITED | WNOWAIT), 0);
  CHECK(info.si_pid == child && info.si_code == CLD_EXITED && info.si_status == 44);
  CHECK_EQ(kill(child, SIGKILL), 0);
  CHECK_EQ(wait_for(child), 44);
  struct rusage usage;
  CHECK(getrusage(RUSAGE_CHILDREN, &usage) == 0 && usage.ru_utime.tv_usec + usage.ru_stime.tv_usec > 0);
  check_orphan();
  signal(SIGCHLD, SIG_IGN);
  child = exit_soon(0);
  CHECK_ERRNO(wait(NULL), ECHILD);
  CHECK_ERRNO(kill(child, 0), ESRCH);
}
