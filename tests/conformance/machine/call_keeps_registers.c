// A system call changes only rax, rcx and r11, even when other threads run meanwhile with other values in every
// register.
#include <fenv.h>
#include <pthread.h>

#include "check.h"

struct State {
  uint64_t general[12];
  uint64_t flags;
  uint64_t red_zone;
  uint64_t vectors[16][4];
  long double x87;
};

// Loads `in`, yields, and stores to `out`. With `wide` false, it leaves the x87 unit and the upper halves alone.
void yield_with(const struct State* in, struct State* out, int wide);
asm(".text\n"
    ".macro general op\n"
    "  .set at, 0\n"
    "  .irp r, rbx, rdx, rsi, rbp, r8, r9, r10, r12, r13, r14, r15, rdi\n"
    "  \\op \\r, at\n"
    "  .set at, at + 8\n"
    "  .endr\n"
    ".endm\n"
    ".macro get r, at\n  mov \\at(%rax), %\\r\n.endm\n"
    ".macro put r, at\n  mov %\\r, \\at(%rax)\n.endm\n"
    "yield_with:\n"
    "  .irp r, rbx, rbp, r12, r13, r14, r15, rdx, rsi\n  push %\\r\n  .endr\n"
    "  mov %rdi, %rax\n"
    "  .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15\n  vmovdqu 112+32*\\n(%rax), %ymm\\n\n  .endr\n"
    "  test %edx, %edx\n  jnz 1f\n  vzeroupper\n  jmp 2f\n"
    "1: fldt 624(%rax)\n"
    "2: push 96(%rax)\n  popf\n"
    "  mov 104(%rax), %rcx\n  mov %rcx, -8(%rsp)\n"
    "  general get\n"
    "  nop\n  mov $24, %eax\n  syscall\n"
    "  mov (%rsp), %rax\n"
    "  general put\n"
    "  mov -8(%rsp), %rcx\n  mov %rcx, 104(%rax)\n"
    "  pushf\n  pop 96(%rax)\n  cld\n"
    "  .irp n, 0,1,2,3,4,5,6,7,8,9,10,11,12,13,14,15\n  vmovdqu %ymm\\n, 112+32*\\n(%rax)\n  .endr\n"
    "  cmpl $0, 8(%rsp)\n  je 3f\n  fstpt 624(%rax)\n"
    "3: vzeroupper\n"
    "  .irp r, rsi, rdx, r15, r14, r13, r12, rbp, rbx\n  pop %\\r\n  .endr\n"
    "  ret\n");

static uint64_t next(uint64_t* seed) { return *seed = *seed * 6364136223846793005U + 1442695040888963407U; }

static void check_one_call(uint64_t* seed, int wide) {
  static const uint64_t kArithmeticAndDirection = 0xcd5;
  struct State in = {.flags = 0x202 | (next(seed) >> 20 & kArithmeticAndDirection), .red_zone = next(seed)};
  struct State out = {0};
  for (int index = 0; index < 12; ++index) {
    in.general[index] = next(seed);
  }
  for (int index = 0; index < 64; ++index) {
    in.vectors[index / 4][index % 4] = wide || index % 4 < 2 ? next(seed) : 0;
  }
  if (wide) {
    in.x87 = (long double)next(seed);
  }
  yield_with(&in, &out, wide);
  CHECK_EQ(memcmp(in.general, out.general, sizeof in.general), 0);
  CHECK_EQ(out.flags, in.flags);
  CHECK_EQ(out.red_zone, in.red_zone);
  CHECK_EQ(memcmp(in.vectors, out.vectors, sizeof in.vectors), 0);
  CHECK(!wide || in.x87 == out.x87);
}

static void* keep_calling(void* argument) {
  static const int kRoundings[] = {FE_TONEAREST, FE_UPWARD, FE_TOWARDZERO};
  const uint64_t number = (uint64_t)argument;
  uint64_t seed = number;
  if (number > 0) {
    fesetround(kRoundings[number]);
  }
  const unsigned control = __builtin_ia32_stmxcsr();
  for (int round = 0; round < 200; ++round) {
    check_one_call(&seed, number > 0 && round % 3 == 2);
    CHECK_EQ(fegetround(), kRoundings[number]);
    CHECK_EQ(__builtin_ia32_stmxcsr(), control);
  }
  return NULL;
}

int main(void) {
  pthread_t threads[3];
  for (uint64_t number = 0; number < 3; ++number) {
    CHECK_EQ(pthread_create(&threads[number], NULL, keep_calling, (void*)number), 0);
  }
  for (int number = 0; number < 3; ++number) {
    CHECK_EQ(pthread_join(threads[number], NULL), 0);
  }
  return 0;
}
