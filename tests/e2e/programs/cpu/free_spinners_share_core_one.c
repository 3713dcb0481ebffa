#include "hidden_work.h"

static volatile int done;
static void* spin(void* makes_calls) {
  while (makes_calls && !done) getppid();
  while (!done) {
  }
  struct timespec used;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &used);
  printf("%f\n", used.tv_sec + used.tv_nsec * 1e-9);
}
int main(void) {
  pthread_t threads[3];
  for (long each = 0; each < 3; ++each) pthread_create(threads + each, 0, spin, (void*)(each / 2));
  usleep(6000);
  done = 1;
  for (int each = 0; each < 3; ++each) pthread_join(threads[each], 0);
}
