// Stopping and continuing a process group, as its parent sees it.
#include <signal.h>
#include <sys/mman.h>

#include "check.h"

int main(void) {
  volatile int* beats = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  signal(SIGTSTP, SIG_DFL);
  pid_t child = fork();
  if (child == 0) {
    while (usleep(1000) == 0) {
      ++*beats;
    }
    return 1;
  }
  CHECK_EQ(setpgid(child, 0), 0);
  CHECK(getpgid(child) == child && getsid(child) == getsid(0));
  sleep_ms(3);

  int status;
  CHECK_EQ(kill(-child, SIGTSTP), 0);
  CHECK_EQ(waitpid(-child, &status, WUNTRACED), child);
  CHECK(WIFSTOPPED(status) && WSTOPSIG(status) == SIGTSTP);
  CHECK_EQ(waitpid(child, &status, WUNTRACED | WNOHANG), 0);
  int stopped_at = *beats;
  sleep_ms(10);
  CHECK_EQ(*beats, stopped_at);

  CHECK_EQ(kill(child, SIGCONT), 0);
  CHECK(waitpid(child, &status, WCONTINUED) == child && WIFCONTINUED(status));
  while (*beats == stopped_at) {
    sleep_ms(1);
  }

  CHECK_EQ(kill(child, SIGSTOP), 0);
  CHECK_EQ(waitpid(child, &status, WUNTRACED), child);
  CHECK_EQ(kill(child, SIGKILL), 0);
  CHECK_EQ(wait_for(child), 128 + SIGKILL);
  CHECK_ERRNO(kill(child, 0), ESRCH);
}
