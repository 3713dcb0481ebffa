#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void tell(int number) { _exit(dprintf(1, "%d", number) < 0); }
int main(void) {
  signal(SIGILL, tell);
  signal(SIGSEGV, tell);
  asm volatile(".fill 14, 1, 0x66; rdtsc" ::: "rax", "rdx");
}
