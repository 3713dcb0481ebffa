#include <signal.h>
#include <unistd.h>
static void leave(int number) { _exit(0); }
int main(void) {
  signal(SIGALRM, leave);
  ualarm(200, 0);
  asm volatile(
      "lea -40(%rsp), %rdx; mov %ss, %eax; push %rax; push %rdx; pushfq; mov %cs, %eax; push %rax;"
      "lea 1f(%rip), %rax; push %rax; 1: iretq");
}
