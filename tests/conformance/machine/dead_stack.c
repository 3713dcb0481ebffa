// What lazy binding, clock reads and signals leave below the stack pointer is the same however the guest is run, since
// programs do send uninitialised bytes. The harness compares what this prints.
// guest-only: on Linux it is not
// guest-options: --copies 2
// link-options: -Wl,-z,lazy
#include <math.h>

#include "check.h"

static void ignore(int signal) { (void)signal; }

static uint64_t hash_dead_stack(void) {
  const volatile uint64_t* top;
  asm volatile("mov %%rsp, %0" : "=r"(top));
  uint64_t hash = 0;
  for (int index = 1; index <= 2048; ++index) {
    hash = (hash ^ top[-index]) * 0x100000001b3;
  }
  return hash;
}

int main(void) {
  volatile long double angle = now_ns() % 100;
  uint64_t hash = 0;
  signal(SIGUSR1, ignore);
  for (int round = 0; round < 50; ++round) {
    sleep_ms(1);
    angle = round == 10 ? sinl(angle) : round == 20 ? cbrtl(angle) : round == 30 ? expl(angle) : angle;
    hash += hash_dead_stack();
    now_ns();
    hash += hash_dead_stack();
    raise(SIGUSR1);
    hash += hash_dead_stack();
  }
  CHECK(hash != 0);
  printf("%lx\n", hash);
  return 0;
}
