#include <linux/futex.h>
#include <pthread.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
static int lock;
static void* hold(void* turn) {
  long result = syscall(SYS_futex, &lock, FUTEX_LOCK_PI_PRIVATE, 0, 0, 0, 0);
  printf("%ld %ld %d\n", (long)turn, result, (lock & FUTEX_OWNER_DIED) != 0);
  usleep(turn == 0 ? 900000 : 1000);
  return 0;
}
int main(void) {
  pthread_t thread;
  for (long turn = 0; turn < 3; ++turn, usleep(1000)) pthread_create(&thread, 0, hold, (void*)turn);
  pthread_join(thread, 0);
}
