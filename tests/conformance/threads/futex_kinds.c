// Private and shared operations on one word never meet, and a shared one needs a page that can change.
#include <linux/futex.h>
#include <pthread.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "check.h"

static int word;

static long futex(void* address, int operation, int value) {
  return syscall(SYS_futex, address, operation, value, NULL, NULL, 0);
}

static void* wait_privately(void* unused) {
  CHECK_EQ(futex(&word, FUTEX_WAIT_PRIVATE, 0), 0);
  return unused;
}

int main(void) {
  pthread_t waiter;
  CHECK_EQ(pthread_create(&waiter, NULL, wait_privately, NULL), 0);
  do {
    sleep_ms(10);
    CHECK_EQ(futex(&word, FUTEX_WAKE, 1), 0);
  } while (futex(&word, FUTEX_WAKE_PRIVATE, 1) == 0);
  CHECK_EQ(pthread_join(waiter, NULL), 0);

  void* fixed = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  CHECK_ERRNO(futex(fixed, FUTEX_WAKE, 1), EFAULT);
  CHECK_EQ(futex(fixed, FUTEX_WAKE_PRIVATE, 1), 0);
  CHECK_ERRNO(futex(&word, FUTEX_WAKE | FUTEX_CLOCK_REALTIME, 1), ENOSYS);
}
