// After a stop, some calls go on by restart_syscall, which a filter is shown.
#include <linux/filter.h>
#include <linux/futex.h>
#include <linux/seccomp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include "check.h"

enum { kSleep, kPoll, kTimedFutex, kSleepUntil, kFutex, kRead };

static void filter(int call) {
  struct sock_filter steps[] = {
      BPF_STMT(BPF_LD | BPF_ABS, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ, call, 0, 1),
      BPF_STMT(BPF_RET, SECCOMP_RET_ERRNO | EDOM),
      BPF_STMT(BPF_RET, SECCOMP_RET_ALLOW),
  };
  CHECK_EQ(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
  CHECK_EQ(prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &(struct sock_fprog){4, steps}), 0);
}

static void wait_by(int way) {
  const struct timespec far = {1000000000, 0};
  int word = 0, ends[2];
  if (way == kSleep || way == kSleepUntil) {
    syscall(SYS_clock_nanosleep, CLOCK_MONOTONIC, way == kSleep ? 0 : TIMER_ABSTIME, &far, NULL);
  } else if (way == kPoll) {
    poll(NULL, 0, -1);
  } else if (way == kRead) {
    CHECK(pipe(ends) == 0 && read(ends[0], &word, 1) < 0);
  } else {
    syscall(SYS_futex, &word, FUTEX_WAIT_PRIVATE, 0, way == kTimedFutex ? &far : NULL);
  }
}

// Gives its state when it is asleep or has ended.
static char settle(pid_t child) {
  char path[32], state = 0;
  snprintf(path, sizeof path, "/proc/%d/stat", child);
  while (state != 'S' && state != 'Z') {
    sleep_ms(1);
    FILE* status = fopen(path, "r");
    CHECK(fscanf(status, "%*d %*s %c", &state) == 1 && fclose(status) == 0);
  }
  return state;
}

static int is_refused(int way, int call) {
  const pid_t child = fork();
  if (child == 0) {
    filter(call);
    wait_by(way);
    _exit(errno);
  }
  CHECK_EQ(settle(child), 'S');
  CHECK(kill(child, SIGSTOP) == 0 && waitpid(child, NULL, WUNTRACED) == child && kill(child, SIGCONT) == 0);
  settle(child);
  kill(child, SIGKILL);
  const int status = wait_for(child);
  CHECK(status == EDOM || status == 128 + SIGKILL);
  return status == EDOM;
}

int main(void) {
  for (int way = kSleep; way <= kRead; ++way) {
    CHECK_EQ(is_refused(way, SYS_restart_syscall), way < kSleepUntil);
    CHECK(!is_refused(way, SYS_getppid));
  }
}
