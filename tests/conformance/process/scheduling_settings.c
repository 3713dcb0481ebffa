// Nice values, policies and affinity belong to a thread, and its children inherit them.
#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "check.h"

struct attributes {
  uint32_t size, policy;
  uint64_t flags;
  int32_t nice;
  uint32_t priority;
  uint64_t deadline_times[3];
};

static void* step_back(void* unused) {
  CHECK_EQ(setpriority(PRIO_PROCESS, gettid(), 18), 0);
  CHECK_EQ(sched_setscheduler(0, SCHED_BATCH, &(struct sched_param){0}), 0);
  cpu_set_t here;
  CPU_ZERO(&here);
  CPU_SET(sched_getcpu(), &here);
  CHECK_EQ(sched_setaffinity(0, sizeof here, &here), 0);
  const pid_t child = fork();
  if (child == 0) {
    struct attributes found = {0};
    CHECK_EQ(syscall(SYS_sched_getattr, 0, &found, sizeof found, 0), 0);
    CHECK(found.policy == SCHED_BATCH && found.nice == 18);
    cpu_set_t allowed;
    CHECK(sched_getaffinity(0, sizeof allowed, &allowed) == 0 && CPU_EQUAL(&allowed, &here));
    found.nice = 19;
    CHECK_EQ(syscall(SYS_sched_setattr, 0, &found, 0), 0);
    CHECK_EQ(getpriority(PRIO_PROCESS, 0), 19);
    _exit(0);
  }
  CHECK_EQ(wait_for(child), 0);
  return unused;
}

int main(void) {
  const int nice = getpriority(PRIO_PROCESS, 0);
  const int policy = sched_getscheduler(0);
  pthread_t thread;
  CHECK_EQ(pthread_create(&thread, NULL, step_back, NULL), 0);
  CHECK_EQ(pthread_join(thread, NULL), 0);
  CHECK_EQ(getpriority(PRIO_PROCESS, 0), nice);
  CHECK_EQ(sched_getscheduler(0), policy);
  CHECK_ERRNO(sched_setscheduler(0, SCHED_OTHER, &(struct sched_param){1}), EINVAL);
  CHECK_ERRNO(sched_getscheduler(-1), EINVAL);
}
