#pragma once

// The one CPU that every guest sees: x86-64-v3 cores with AES, and without RDRAND or AVX-512.

#include <cstdint>

namespace simclock::machine {

struct CpuidAnswer {
  uint32_t eax = 0, ebx = 0, ecx = 0, edx = 0;
};

// For /proc/cpuinfo.
inline constexpr char kCpuVendor[] = "AuthenticAMD";
inline constexpr char kCpuName[] = "simclock virtual CPU @ 1.00GHz";
inline constexpr int kCpuFamily = 23;
inline constexpr int kCpuModel = 49;
inline constexpr char kCpuFlags[] =
    "fpu vme de pse tsc msr pae mce cx8 apic sep mtrr pge mca cmov pat pse36 clflush mmx fxsr sse sse2 syscall nx "
    "rdtscp lm constant_tsc nonstop_tsc pni pclmulqdq ssse3 fma cx16 sse4_1 sse4_2 movbe popcnt aes xsave avx f16c "
    "lahf_lm abm bmi1 avx2 bmi2 erms";

CpuidAnswer model_cpuid(uint32_t leaf, uint32_t subleaf, bool asked_by_interpreter, uint32_t core = 0,
                        uint32_t cores = 1);

CpuidAnswer host_cpuid(uint32_t leaf, uint32_t subleaf);
bool host_covers_cpu_model();

}  // namespace simclock::machine
