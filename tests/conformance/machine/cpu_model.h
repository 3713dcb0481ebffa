#pragma once

#include <cpuid.h>
#include <sys/mman.h>
#include <sys/platform/x86.h>

#include "check.h"

// As a JVM does it: in the second routine that is written to one page.
static inline void check_generated_code(void) {
  static const unsigned char kReturn[] = {0xc3};
  static const unsigned char kReadLeaf1[] = {0x53, 0xb8, 1, 0, 0, 0, 0x0f, 0xa2, 0x5b, 0xc3};
  char* page = mmap(NULL, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(page, kReturn, sizeof kReturn);
  ((void (*)(void))page)();
  CHECK(getcwd(page + 2048, 1024) != NULL);
  memcpy(page + 64, kReadLeaf1, sizeof kReadLeaf1);
  CHECK_EQ(((unsigned (*)(void))(page + 64))(), 0x830f10);
}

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

  check_generated_code();

  // The same two bytes, inside another instruction.
  unsigned value;
  asm volatile("mov $1, %%eax; mov $0x9090a20f, %0" : "=r"(value) : : "eax");
  CHECK_EQ(value >> 4, 0x9090a20);
}
