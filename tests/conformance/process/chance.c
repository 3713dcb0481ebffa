// guest-only: what it prints must be the same however the guest is run
// guest-options: --copies 2
#include <cpuid.h>
#include <sys/auxv.h>
#include <sys/random.h>
#include <x86intrin.h>

#include "check.h"

int main(void) {
  uint64_t words[100] = {0};
  CHECK_EQ(getrandom(words, sizeof words, 0), sizeof words);
  CHECK(words[0] != words[1] && words[99] != 0);
  const uint64_t* at_random = (const uint64_t*)getauxval(AT_RANDOM);
  CHECK(at_random[0] != at_random[1]);
  char uuid[64] = "";
  CHECK(fgets(uuid, sizeof uuid, fopen("/proc/sys/kernel/random/uuid", "r")) != NULL);
  unsigned eax, ebx, ecx, edx;
  __cpuid(1, eax, ebx, ecx, edx);
  CHECK_EQ(ecx & bit_RDRND, 0);
  printf("%lx %lx %d %llu %p %p %s", words[99], at_random[0], getpid(), __rdtsc(), sbrk(0), (void*)words, uuid);
}
