#include "translation_shows.h"

enum { kSize = 64 << 20 };
static void on_alarm(int number, siginfo_t* info, void* context) {
  const long left = ((ucontext_t*)context)->uc_mcontext.gregs[REG_RCX];
  dprintf(1, "%d", 0 < left && left < kSize);
  _exit(0);
}
int main(void) {
  char* bytes = mmap(0, kSize, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0);
  long left = kSize;
  sigaction(SIGALRM, &(struct sigaction){.sa_sigaction = on_alarm, .sa_flags = SA_SIGINFO}, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value.tv_usec = 500}, 0);
  asm volatile("repne scasb; 1: jmp 1b" : "+D"(bytes), "+c"(left) : "a"(1) : "cc");
}
