#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <ucontext.h>
static unsigned char area[4096] __attribute__((aligned(64)));
static __thread unsigned char own[4096] __attribute__((aligned(64)));
static void show(const unsigned char* bytes, int size) {
  for (int at = 0; at < size; ++at) printf("%02x", bytes[at]);
  puts("");
}
#define SAVE(place, instruction, mask)                          \
  memset(place, 0xa5, 4096);                                    \
  asm volatile("vzeroall; fninit; fld1; fstp %%st;" instruction \
               :                                                \
               : "a"(mask), "d"(-1), "S"(area), "c"(8L)         \
               : "memory");                                     \
  show(place, 4096);
static void on_signal(int number, siginfo_t* info, void* context) {
  const unsigned char* state = (void*)((ucontext_t*)context)->uc_mcontext.fpregs;
  show(state + 28, 4), show(state + 464, 56);
}
int main(int count, char** words) {
  if (count > 1)
    return sigaction(SIGUSR1, &(struct sigaction){.sa_sigaction = on_signal, .sa_flags = SA_SIGINFO}, 0) ||
           raise(SIGUSR1);
  SAVE(area, "fxsave area(%%rip)", 0)
  SAVE(area, "xsave64 -64(%%rsi,%%rcx,8)", -1)
  SAVE(area, "xsaveopt (%%rsi)", 6)
  SAVE(area, "xsavec (%%rsi)", 0xee)
  SAVE(own, "xsavec %%fs:own@tpoff", 3)
}
