// Code may jump to any instruction of a call site that has been used often.
#include <sys/syscall.h>

#include "check.h"

// Each starts with its argument in rax.
long move_then_call(long), skip_move(long), call_then_compare(long), skip_call(long), looks_like_move(long);
char *call_then_address(long), *skip_to_address(void), somewhere;
asm(".text\n"
    "move_then_call: nop\n  mov $39, %eax\n"
    "1: syscall\n  ret\n"
    "skip_move: mov %rdi, %rax\n  jmp 1b\n"
    "call_then_compare: mov %rdi, %rax\n  syscall\n"
    "2: cmp $-4096, %rax\n  jbe 3f\n  neg %rax\n"
    "3: ret\n"
    "skip_call: mov %rdi, %rax\n  jmp 2b\n"
    "looks_like_move: mov %rdi, %rax\n  xor %r8d, %r8d\n  mov $39, %r8d\n  syscall\n  add %r8, %rax\n  ret\n"
    "call_then_address: mov %rdi, %rax\n  syscall\n"
    "skip_to_address: lea somewhere(%rip), %rax\n  ret\n");

int main(void) {
  const long pid = getpid();
  for (int round = 0; round < 100; ++round) {
    CHECK_EQ(move_then_call(0), pid);
    CHECK_EQ(skip_move(SYS_getuid), getuid());
    CHECK_EQ(call_then_compare(SYS_getpid), pid);
    CHECK_EQ(call_then_compare(SYS_fchdir), EBADF);
    CHECK_EQ(skip_call(-5), 5);
    CHECK_EQ(skip_call(round), round);
    CHECK_EQ(looks_like_move(SYS_getpid), pid + 39);
    CHECK(call_then_address(SYS_getpid) == &somewhere && skip_to_address() == &somewhere);
  }
  return 0;
}
