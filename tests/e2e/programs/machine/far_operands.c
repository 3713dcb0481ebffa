// Instructions that reach past the global that they name. Built with -no-pie.

#include <setjmp.h>
#include <signal.h>
#include <stdio.h>

static long bitmap[8];
static _Alignas(64) char line[64] = "copied";
static sigjmp_buf after_fault;

static void on_fault(int signal) { siglongjmp(after_fault, signal); }

static void set_bit(long index, int through_register) {
  if (sigsetjmp(after_fault, 1)) {
    printf("fault ");
  } else if (through_register) {
    asm volatile("lock btsq %1, (%0)" : : "r"(bitmap), "r"(index) : "memory", "cc");
  } else {
    asm volatile("lock btsq %1, %0" : "+m"(bitmap) : "r"(index) : "memory", "cc");
  }
}

int main(int count, char** words) {
  _Alignas(64) char copy[64] = "copied";
  if (words[2][0] == '1') {
    copy[0] = 0;
    asm volatile("movdir64b %1, %0" : : "r"(copy), "m"(line) : "memory");
  }
  const int through_register = words[1][0] == '1';
  volatile long on_stack = 0;
  signal(SIGSEGV, on_fault);
  set_bit(3, through_register);
  set_bit(((long)&on_stack - (long)bitmap) * 8 + 2, through_register);
  set_bit(-(1L << 35), through_register);
  set_bit(1L << 35, through_register);
  printf("%ld %ld %s", bitmap[0], on_stack, copy);
  return count != 3;
}
