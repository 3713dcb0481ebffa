// Computes for a while with those instructions that cpuid announces and that translated code lacks.
#include <cpuid.h>
#include <stdio.h>

int main(void) {
  unsigned eax = 0, ebx = 0, ecx = 0, edx = 0, of_amd = 0;
  __cpuid(0x80000001, eax, ebx, of_amd, edx);
  __cpuid_count(7, 0, eax, ebx, ecx, edx);
  for (volatile int turn = 0; turn < 10000000; ++turn) {
    if (ebx & bit_RTM) {
      __asm__ volatile("xtest" ::: "cc");
    }
    if (ecx & bit_OSPKE) {
      __asm__ volatile("rdpkru" ::"c"(0) : "rax", "rdx");
    }
    if (ecx & bit_WAITPKG) {
      __asm__ volatile("umonitor %0" ::"r"(&turn));
    }
    if (of_amd & bit_MWAITX) {
      __asm__ volatile("monitorx" ::"a"(&turn), "c"(0), "d"(0));
    }
  }
  printf("done");
}
