// A thread gets a mutex, a rwlock and a semaphore that another takes again as soon as it has let go.
// also-on-cores: 3
#include <pthread.h>
#include <semaphore.h>
#include <stdatomic.h>

#include "check.h"

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;
static pthread_rwlock_t rwlock = PTHREAD_RWLOCK_INITIALIZER;
static sem_t semaphore;
static atomic_int done;

static void take_mutex(void) { pthread_mutex_lock(&mutex); }
static void give_mutex(void) { pthread_mutex_unlock(&mutex); }
static void take_rwlock(void) { pthread_rwlock_wrlock(&rwlock); }
static void give_rwlock(void) { pthread_rwlock_unlock(&rwlock); }
static void take_semaphore(void) { sem_wait(&semaphore); }
static void give_semaphore(void) { sem_post(&semaphore); }

struct lock {
  void (*take)(void);
  void (*give)(void);
  int calls_inside;
};

static void* retake(void* argument) {
  const struct lock* lock = argument;
  while (!done) {
    lock->take();
    if (lock->calls_inside) {
      getppid();
    }
    lock->give();
  }
  return NULL;
}

static void contend_for(struct lock lock) {
  done = 0;
  pthread_t thread;
  CHECK_EQ(pthread_create(&thread, NULL, retake, &lock), 0);
  for (int round = 0; round < 5; ++round) {
    sleep_ms(1);
    lock.take();
    lock.give();
  }
  done = 1;
  CHECK_EQ(pthread_join(thread, NULL), 0);
}

int main(void) {
  alarm(in_guest() ? 1 : 100);
  CHECK_EQ(sem_init(&semaphore, 0, 1), 0);
  contend_for((struct lock){take_mutex, give_mutex, 1});
  contend_for((struct lock){take_rwlock, give_rwlock, 1});
  contend_for((struct lock){take_semaphore, give_semaphore, 1});
  contend_for((struct lock){take_mutex, give_mutex, 0});
}
