// What a child is sent when its parent ends.
#include <pthread.h>
#include <sys/prctl.h>

#include "sleepers.h"

static int ready[2];
static pid_t child;

static void await_readiness(void) { CHECK_EQ(read(ready[0], &child, sizeof child), sizeof child); }

static void say_ready(pid_t pid) { CHECK_EQ(write(ready[1], &pid, sizeof pid), sizeof pid); }

static void* fork_and_end(void* unused) {
  if (fork() == 0) {
    prctl(PR_SET_PDEATHSIG, SIGUSR1);
    say_ready(getpid());
    sleep_ms(20000);
    _exit(0);
  }
  await_readiness();
  return unused;
}

static void* do_nothing(void* unused) { return unused; }

static void run_thread(void* (*work)(void*)) {
  pthread_t thread;
  CHECK_EQ(pthread_create(&thread, NULL, work, NULL), 0);
  pthread_join(thread, NULL);
}

static void check_the_parent_is_a_thread(void) {
  run_thread(fork_and_end);
  CHECK_EQ(wait_for(child), 128 + SIGUSR1);

  fork_and_end(NULL);
  run_thread(do_nothing);
  sleep_ms(10);
  kill(child, SIGTERM);
  CHECK_EQ(wait_for(child), 128 + SIGTERM);
}

// The stopped child is in its parent's group, or in one of its own.
static void check_a_stopped_orphan_is_hung_up(int has_own_group) {
  const pid_t leader = fork();
  if (leader == 0) {
    CHECK(setsid() > 0);
    const pid_t job = fork();
    if (job == 0) {
      CHECK_EQ(setpgid(0, 0), 0);
      const pid_t member = fork();
      if (member == 0) {
        CHECK_EQ(has_own_group ? setpgid(0, 0) : 0, 0);
        _exit(raise(SIGSTOP));
      }
      await_state(member, 'T');
      say_ready(member);
      _exit(0);
    }
    _exit(wait_for(job));
  }
  await_readiness();
  CHECK_EQ(wait_for(leader), 0);
  CHECK_EQ(wait_for(child), 128 + SIGHUP);
}

int main(void) {
  signal(SIGHUP, SIG_DFL);
  CHECK_EQ(pipe(ready), 0);
  CHECK_EQ(prctl(PR_SET_CHILD_SUBREAPER, 1), 0);
  check_the_parent_is_a_thread();
  check_a_stopped_orphan_is_hung_up(1);
  check_a_stopped_orphan_is_hung_up(0);
}
