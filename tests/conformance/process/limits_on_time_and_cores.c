// RLIMIT_CPU, RLIMIT_CORE and RLIMIT_MSGQUEUE.

#include <fcntl.h>
#include <mqueue.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include "check.h"

static int warnings[2];

static void on_warning(int number) {
  struct rlimit limit;
  CHECK(number == SIGXCPU && getrlimit(RLIMIT_CPU, &limit) == 0 && limit.rlim_cur == 1);
  CHECK_EQ(write(warnings[1], "w", 1), 1);
}

static void check_cpu_time(void) {
  CHECK_EQ(pipe2(warnings, O_NONBLOCK), 0);
  const pid_t child = fork();
  if (child == 0) {
    signal(SIGXCPU, on_warning);
    CHECK_EQ(setrlimit(RLIMIT_CPU, &(struct rlimit){0, 1}), 0);
    alarm(in_guest() ? 3 : 100);
    for (;;) {
    }
  }
  int status = 0;
  struct rusage used;
  char said[9];
  CHECK_EQ(wait4(child, &status, 0, &used), child);
  CHECK_EQ(status, SIGKILL);
  CHECK(!in_guest() || labs(used.ru_utime.tv_sec * 1000 + used.ru_utime.tv_usec / 1000 - 1000) < 10);
  CHECK_EQ(read(warnings[0], said, sizeof said), 1);
}

static int end_of_a_crash(rlim_t limit, int is_dumpable, int signal) {
  const pid_t child = fork();
  if (child == 0) {
    CHECK_EQ(setrlimit(RLIMIT_CORE, &(struct rlimit){limit, limit}), 0);
    prctl(PR_SET_DUMPABLE, is_dumpable);
    raise(signal);
  }
  siginfo_t info;
  int status = 0;
  CHECK_EQ(waitid(P_PID, child, &info, WEXITED | WNOWAIT), 0);
  CHECK_EQ(waitpid(child, &status, 0), child);
  CHECK(info.si_status == signal && (WCOREDUMP(status) != 0) == (info.si_code == CLD_DUMPED));
  return info.si_code;
}

// A host may hand its cores to a program, or allow none.
static int makes_plain_cores(void) {
  char pattern[8] = "";
  struct rlimit limit;
  return read(open("/proc/sys/kernel/core_pattern", O_RDONLY), pattern, 7) > 0 && strcmp(pattern, "core\n") == 0 &&
         getrlimit(RLIMIT_CORE, &limit) == 0 && limit.rlim_max == RLIM_INFINITY;
}

static mqd_t make_queue(void) {
  char name[32];
  snprintf(name, sizeof name, "/limited-%d", getpid());
  const mqd_t queue = mq_open(name, O_RDWR | O_CREAT, 0600, NULL);
  CHECK(queue < 0 || mq_unlink(name) == 0);
  return queue;
}

int main(void) {
  check_cpu_time();
  if (in_guest() || makes_plain_cores()) {
    CHECK_EQ(end_of_a_crash(RLIM_INFINITY, 1, SIGABRT), CLD_DUMPED);
    CHECK_EQ(end_of_a_crash(RLIM_INFINITY, 1, SIGXCPU), CLD_DUMPED);
    CHECK_EQ(end_of_a_crash(RLIM_INFINITY, 1, SIGTERM), CLD_KILLED);
    CHECK_EQ(end_of_a_crash(RLIM_INFINITY, 0, SIGABRT), CLD_KILLED);
    CHECK_EQ(end_of_a_crash(0, 1, SIGABRT), CLD_KILLED);
  }
  // On a host, the user's other processes may have queues too.
  CHECK_EQ(setrlimit(RLIMIT_MSGQUEUE, &(struct rlimit){100000, 100000}), 0);
  const mqd_t first = make_queue();
  CHECK_ERRNO(make_queue(), EMFILE);
  CHECK(!in_guest() || (mq_close(first) == 0 && make_queue() >= 0));
  return 0;
}
