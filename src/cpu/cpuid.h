#pragma once

#include <cstdint>
#include <functional>

namespace simclock::cpu {

struct CpuidAnswer {
  uint32_t eax = 0, ebx = 0, ecx = 0, edx = 0;
};

// Some CPU, as far as it describes itself.
using Cpuid = std::function<CpuidAnswer(uint32_t leaf, uint32_t subleaf)>;

inline constexpr uint32_t kExtendedLeaves = 0x80000000;
inline constexpr uint32_t kXsaveLeaf = 0xd;

inline CpuidAnswer host_cpuid(uint32_t leaf, uint32_t subleaf) {
  CpuidAnswer answer;
  asm volatile("cpuid"
               : "=a"(answer.eax), "=b"(answer.ebx), "=c"(answer.ecx), "=d"(answer.edx)
               : "a"(leaf), "c"(subleaf));
  return answer;
}

}  // namespace simclock::cpu
