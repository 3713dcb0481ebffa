// An instruction that tells of the host gets the guest's answer even inside another, whatever is done to its page.
// guest-only: Linux gives the core

#include <sys/mman.h>

#include "check.h"

enum { kPage = 4096, kNoSuchSegment = 12345 };

__asm__(
    ".pushsection .text.hidden, \"ax\"\n"
    ".balign 4096\n"
    "pages: .fill 4096, 1, 0x90\n"
    "limit_of: mov $12345, %eax; lsl (%rdi), %eax; ret\n"
    "spin: fld1; fstp %st(0); cmpl $0, (%rdi); je spin; ret\n"
    "outer: movabs $0x9090c3d0010fc931, %rax; ret\n"
    ".org pages + 2 * 4096 - 5, 0x90\n"
    "mov $39, %eax\n"
    "1: syscall; ret\n"
    "get_pid: mov $39, %eax; jmp 1b\n"
    ".balign 4096, 0x90\n"
    ".popsection");

extern unsigned char pages[], outer[];
unsigned limit_of(const unsigned short* selector);
int get_pid(void);
void spin(volatile int* until);

static volatile int has_rung;
static volatile long operand = (long)0x9090c3d0010fc931;

static void on_alarm(int number) { has_rung = number; }

static void check_answers(void) {
  const unsigned short selector = 0x7b;
  CHECK_EQ(limit_of(&selector), kNoSuchSegment);
  // The operand holds `xor %ecx, %ecx; xgetbv; ret`, and guests have x87, SSE and AVX.
  CHECK_EQ(((int (*)(void))(outer + 2))(), 7);
  CHECK_EQ(((long (*)(void))outer)(), operand);
}

int main(void) {
  check_answers();
  signal(SIGALRM, on_alarm);
  alarm(1);
  spin(&has_rung);
  check_answers();
  for (int call = 0; call < 20; ++call) {
    CHECK_EQ(get_pid(), getpid());
  }
  check_answers();
  CHECK_EQ(mprotect(pages, 3 * kPage, PROT_READ | PROT_WRITE | PROT_EXEC), 0);
  check_answers();
  CHECK_EQ(madvise(pages, 3 * kPage, MADV_DONTNEED), 0);
  check_answers();
  return 0;
}
