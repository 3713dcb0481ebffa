// Bitsets, requeueing and wake_op choose the right waiters.
#include <linux/futex.h>
#include <pthread.h>
#include <sys/syscall.h>

#include "check.h"

static int first, second;

static long futex(int* word, int operation, int value, long value2, int* other, int value3) {
  return syscall(SYS_futex, word, operation | FUTEX_PRIVATE_FLAG, value, value2, other, value3);
}

static void* wait_with_bits(void* bits) {
  CHECK_EQ(futex(&first, FUTEX_WAIT_BITSET, 0, 0, NULL, (int)(intptr_t)bits), 0);
  return NULL;
}

int main(void) {
  CHECK_ERRNO(futex(&first, FUTEX_WAIT, 1, 0, NULL, 0), EAGAIN);
  CHECK_ERRNO(futex((int*)((char*)&first + 1), FUTEX_WAIT, 0, 0, NULL, 0), EINVAL);
  CHECK_ERRNO(futex(NULL, FUTEX_WAIT, 0, 0, NULL, 0), EFAULT);
  pthread_t threads[4];
  for (int index = 0; index < 4; ++index) {
    CHECK_EQ(pthread_create(&threads[index], NULL, wait_with_bits, (void*)((intptr_t)1 << index)), 0);
  }
  // Moving waiters to the same word counts them.
  while (futex(&first, FUTEX_CMP_REQUEUE, 0, 4, &first, 0) != 4) {
    sleep_ms(1);
  }
  CHECK_EQ(futex(&first, FUTEX_WAKE_BITSET, 4, 0, NULL, 1 << 2), 1);
  CHECK_EQ(pthread_join(threads[2], NULL), 0);
  CHECK_ERRNO(futex(&first, FUTEX_CMP_REQUEUE, 0, 2, &second, 1), EAGAIN);
  CHECK_EQ(futex(&first, FUTEX_CMP_REQUEUE, 0, 2, &second, 0), 2);
  CHECK_EQ(futex(&first, FUTEX_WAKE_OP, 4, 4, &second, FUTEX_OP(FUTEX_OP_ADD, 5, FUTEX_OP_CMP_NE, 0)), 1);
  CHECK_EQ(futex(&first, FUTEX_WAKE_OP, 4, 4, &second, FUTEX_OP(FUTEX_OP_XOR, 1, FUTEX_OP_CMP_GT, 4)), 2);
  CHECK_EQ(second, 4);
  CHECK(pthread_join(threads[0], NULL) == 0 && pthread_join(threads[1], NULL) == 0);
  CHECK_EQ(pthread_join(threads[3], NULL), 0);
}
