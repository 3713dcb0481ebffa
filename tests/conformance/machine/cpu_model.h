#pragma once

#include <cpuid.h>
#include <sys/platform/x86.h>

#include "check.h"

// The program's own `cpuid`, and the one that the C library ran as it started, both give the fixed model.
static inline void check_cpu_model(void) {
  unsigned name[13] = {0};
  for (unsigned part = 0; part < 3; ++part) {
    CHECK(
        __get_cpuid(0x80000002 + part, &name[4 * part], &name[4 * part + 1], &name[4 * part + 2], &name[4 * part + 3]));
  }
  CHECK(strstr((char*)name, "simclock") != NULL);
  CHECK(__builtin_cpu_supports("avx2") && !__builtin_cpu_supports("avx512f"));
  CHECK(CPU_FEATURE_ACTIVE(AVX2) && CPU_FEATURE_ACTIVE(FMA) && CPU_FEATURE_ACTIVE(BMI2) && CPU_FEATURE_ACTIVE(AES));
  CHECK(!CPU_FEATURE_PRESENT(RDRAND) && !CPU_FEATURE_PRESENT(RDSEED) && !CPU_FEATURE_PRESENT(AVX512F));
  CHECK_EQ(sysconf(_SC_LEVEL2_CACHE_SIZE), 512 * 1024);

  // The same two bytes, inside another instruction.
  unsigned value;
  asm volatile("mov $1, %%eax; mov $0x9090a20f, %0" : "=r"(value) : : "eax");
  CHECK_EQ(value >> 4, 0x9090a20);
}
