#pragma once

// The one CPU that every guest sees: x86-64-v3 cores with AES, and without RDRAND or AVX-512.

#include "cpu/cpuid.h"

namespace simclock::cpu {

// For /proc/cpuinfo.
inline constexpr char kVendor[] = "AuthenticAMD";
inline constexpr char kName[] = "simclock virtual CPU @ 1.00GHz";
inline constexpr int kFamily = 23;
inline constexpr int kModel = 49;

CpuidAnswer model_cpuid(uint32_t leaf, uint32_t subleaf, uint32_t core = 0, uint32_t cores = 1);

}  // namespace simclock::cpu
