#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static pthread_barrier_t start;
static int turns;
static void* work(void* unused) {
  pthread_barrier_wait(&start);
  for (int turn = 0; turn < 20; ++turn) {
    pthread_mutex_lock(&lock);
    for (volatile int step = 0; step < 30000; ++step) {
    }
    ++turns;
    pthread_mutex_unlock(&lock);
    getppid();
  }
}
int main(void) {
  pthread_t threads[4];
  pthread_barrier_init(&start, 0, 4);
  for (int each = 0; each < 4; ++each) pthread_create(threads + each, 0, work, 0);
  for (int each = 0; each < 4; ++each) pthread_join(threads[each], 0);
  printf("%d", turns);
}
