// Processes that wait on one pipe, by read or by epoll, lose no byte, and still meet signals and the pipe's end.
#include <signal.h>
#include <sys/epoll.h>
#include <sys/wait.h>

#include "check.h"

enum { kChildren = 8, kBytes = 50, kInterrupted = 3 };

static void ignore(int signal) { (void)signal; }

static void echo(int from, int to, int uses_epoll) {
  const int set = epoll_create1(0);
  struct epoll_event event = {.events = EPOLLIN};
  CHECK_EQ(epoll_ctl(set, EPOLL_CTL_ADD, from, &event), 0);
  for (;;) {
    char byte = 0;
    const ssize_t count = uses_epoll && epoll_wait(set, &event, 1, -1) < 0 ? -1 : read(from, &byte, 1);
    if (count <= 0) {
      _exit(count < 0 && errno == EINTR ? kInterrupted : (int)count);
    }
    CHECK_EQ(write(to, &byte, 1), 1);
  }
}

static void expect_exit(pid_t child, int code) {
  int status = 0;
  CHECK_EQ(waitpid(child, &status, 0), child);
  CHECK(WIFEXITED(status) && WEXITSTATUS(status) == code);
}

int main(void) {
  int work[2], answers[2];
  CHECK(pipe(work) == 0 && pipe(answers) == 0);
  CHECK_EQ(sigaction(SIGUSR1, &(struct sigaction){.sa_handler = ignore}, NULL), 0);
  pid_t children[kChildren];
  for (int index = 0; index < kChildren; ++index) {
    children[index] = fork();
    if (children[index] == 0) {
      close(work[1]);
      echo(work[0], answers[1], index % 2);
    }
  }
  for (int round = 0; round < kBytes; ++round) {
    char byte = (char)round;
    CHECK(write(work[1], &byte, 1) == 1 && read(answers[0], &byte, 1) == 1);
    CHECK_EQ(byte, round);
  }
  // On Linux a signal may come between two calls, so it is repeated.
  for (int index = 0; index < 2; ++index) {
    siginfo_t ended = {0};
    while (ended.si_pid == 0) {
      CHECK_EQ(kill(children[index], SIGUSR1), 0);
      usleep(1000);
      CHECK_EQ(waitid(P_PID, children[index], &ended, WEXITED | WNOHANG | WNOWAIT), 0);
    }
  }
  close(work[1]);
  for (int index = 0; index < kChildren; ++index) {
    expect_exit(children[index], index < 2 ? kInterrupted : 0);
  }
  return 0;
}
