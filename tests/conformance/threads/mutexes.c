// Plain, priority-inheritance and robust mutexes exclude, also between processes and past their owner's death.
// also-on-cores: 3
#include <pthread.h>
#include <sched.h>
#include <sys/mman.h>

#include "check.h"

struct shared {
  pthread_mutex_t mutex;
  int count;
};

static struct shared* make_shared(int protocol) {
  struct shared* shared = mmap(NULL, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  pthread_mutexattr_t attributes;
  pthread_mutexattr_init(&attributes);
  pthread_mutexattr_setprotocol(&attributes, protocol);
  pthread_mutexattr_setpshared(&attributes, PTHREAD_PROCESS_SHARED);
  pthread_mutexattr_setrobust(&attributes, PTHREAD_MUTEX_ROBUST);
  CHECK_EQ(pthread_mutex_init(&shared->mutex, &attributes), 0);
  return shared;
}

static void* count_up(void* argument) {
  struct shared* shared = argument;
  for (int round = 0; round < 50; ++round) {
    CHECK_EQ(pthread_mutex_lock(&shared->mutex), 0);
    int count = shared->count;
    sched_yield();
    shared->count = count + 1;
    CHECK_EQ(pthread_mutex_unlock(&shared->mutex), 0);
  }
  return NULL;
}

static void check_exclusion(struct shared* shared) {
  pid_t child = fork();
  pthread_t thread;
  CHECK_EQ(pthread_create(&thread, NULL, count_up, shared), 0);
  count_up(shared);
  CHECK_EQ(pthread_join(thread, NULL), 0);
  if (child == 0) {
    _exit(0);
  }
  CHECK_EQ(wait_for(child), 0);
  CHECK_EQ(shared->count, 200);
}

static void check_owner_death(struct shared* shared) {
  pid_t child = fork();
  if (child == 0) {
    pthread_mutex_lock(&shared->mutex);
    shared->count = 0;
    sleep_ms(20);
    raise(SIGKILL);
  }
  while (shared->count != 0) {
    sleep_ms(1);
  }
  CHECK_EQ(pthread_mutex_lock(&shared->mutex), EOWNERDEAD);
  CHECK_EQ(pthread_mutex_consistent(&shared->mutex), 0);
  CHECK_EQ(pthread_mutex_unlock(&shared->mutex), 0);
  CHECK_EQ(wait_for(child), 128 + SIGKILL);
}

int main(void) {
  for (int protocol = PTHREAD_PRIO_NONE; protocol <= PTHREAD_PRIO_INHERIT; ++protocol) {
    struct shared* shared = make_shared(protocol);
    check_exclusion(shared);
    check_owner_death(shared);
  }
}
