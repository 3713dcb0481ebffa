// Prints what a program can learn from the CPU alone: how far rdtsc moves in a 10 ms sleep, and the CPU's name.
#include <cpuid.h>
#include <stdio.h>
#include <unistd.h>
#include <x86intrin.h>

int main(void) {
  const unsigned long long before = __rdtsc();
  usleep(10000);
  unsigned processor = 0;
  printf("%llu\n", __rdtscp(&processor) - before);

  unsigned name[13] = {0};
  for (unsigned part = 0; part < 3; ++part) {
    __cpuid(0x80000002 + part, name[4 * part], name[4 * part + 1], name[4 * part + 2], name[4 * part + 3]);
  }
  puts((const char*)name);
  return 0;
}
