#include "hidden_work.h"

static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static void* work(void* unused) {
  for (int turn = 0; turn < 2000; ++turn) {
    pthread_mutex_lock(&lock);
    for (volatile int step = 0; step < 1000; ++step) {
    }
    pthread_mutex_unlock(&lock);
    getppid();
  }
}
int main(void) {
  pthread_t threads[4];
  TIME(for (int each = 0; each < 4; ++each) work(0));
  TIME(for (int each = 0; each < 4; ++each) pthread_create(threads + each, 0, work, 0);
       for (int each = 0; each < 4; ++each) pthread_join(threads[each], 0));
}
