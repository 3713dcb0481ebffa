#include "guest/machine/cpu_model.h"

#include <cpuid.h>

#include <array>
#include <cstring>

namespace simclock::machine {
namespace {

constexpr uint32_t kExtended = 0x80000000;
constexpr uint32_t kSignature = 0x00830f10;  // kCpuFamily and kCpuModel.

constexpr uint32_t kLeaf1Ecx = bit_SSE3 | bit_PCLMUL | bit_SSSE3 | bit_FMA | bit_CMPXCHG16B | bit_SSE4_1 | bit_SSE4_2 |
                               bit_MOVBE | bit_POPCNT | bit_AES | bit_XSAVE | bit_OSXSAVE | bit_AVX | bit_F16C;
constexpr uint32_t kLeaf1Edx = 0x078bfbff;  // What every x86-64 has, with no hyperthreads.
constexpr uint32_t kLeaf7Ebx = bit_BMI | bit_AVX2 | bit_BMI2;
constexpr uint32_t kFastStrings = 1U << 9;  // Only advice, so it is true of any host.
constexpr uint32_t kExtendedEcx = bit_LAHF_LM | bit_LZCNT;
constexpr uint32_t kExtendedEdx = 0x28100800;  // syscall, NX, rdtscp and long mode.
constexpr uint32_t kCacheLineWords = 8;
constexpr uint32_t kSeveralCores = 1U << 28;
constexpr uint32_t kNoHyperthreads = 1U << 1;
constexpr uint32_t kInvariantTsc = 1U << 8;

CpuidAnswer with_vendor(uint32_t highest_leaf) {
  return {highest_leaf, signature_AMD_ebx, signature_AMD_ecx, signature_AMD_edx};
}

CpuidAnswer name_part(uint32_t part) {
  std::array<CpuidAnswer, 3> name{};
  std::memcpy(static_cast<void*>(&name), kCpuName, sizeof kCpuName);
  return name[part];
}

// The sizes leave room for AVX-512 as Intel lays it out, since a program may use that without asking.
CpuidAnswer xsave_layout(uint32_t subleaf) {
  switch (subleaf) {
    case 0:
      return {7, 2696, 2696, 0};
    case 2:
      return {256, 576};
    default:
      return {};
  }
}

}  // namespace

CpuidAnswer model_cpuid(uint32_t leaf, uint32_t subleaf, bool asked_by_interpreter, uint32_t core, uint32_t cores) {
  switch (leaf) {
    case 0:
      return with_vendor(0xd);
    case 1:
      return {kSignature, core << 24 | cores << 16 | kCacheLineWords << 8, kLeaf1Ecx,
              kLeaf1Edx | (cores > 1 ? kSeveralCores : 0)};
    case 7:
      return subleaf == 0 ? CpuidAnswer{0, kLeaf7Ebx | kFastStrings} : CpuidAnswer{};
    case 0xd:
      // Told of no xsave area, lazy binding uses fxsave. xsave would copy the host's AVX-512 registers, and whatever
      // the worker left in them, to the guest's stack.
      return asked_by_interpreter ? CpuidAnswer{} : xsave_layout(subleaf);
    case kExtended:
      return with_vendor(kExtended + 8);
    case kExtended + 1:
      return {kSignature, 0, kExtendedEcx | (cores > 1 ? kNoHyperthreads : 0), kExtendedEdx};
    case kExtended + 2:
    case kExtended + 3:
    case kExtended + 4:
      return name_part(leaf - kExtended - 2);
    case kExtended + 5:  // Two first-level caches of 32 KiB.
      return {0xff40ff40, 0xff40ff40, 0x20080140, 0x20080140};
    case kExtended + 6:  // 512 KiB and 16 MiB behind them.
      return {0x48006400, 0x68006400, 0x02006140, 0x00808140};
    case kExtended + 7:
      return {0, 0, 0, kInvariantTsc};
    case kExtended + 8:  // 48-bit addresses, and the cores.
      return {0x3030, 0, cores - 1};
    default:
      return {};
  }
}

CpuidAnswer host_cpuid(uint32_t leaf, uint32_t subleaf) {
  CpuidAnswer answer;
  asm volatile("cpuid"
               : "=a"(answer.eax), "=b"(answer.ebx), "=c"(answer.ecx), "=d"(answer.edx)
               : "a"(leaf), "c"(subleaf));
  return answer;
}

bool host_covers_cpu_model() {
  return host_cpuid(0, 0).eax >= 0xd && (host_cpuid(1, 0).ecx & kLeaf1Ecx) == kLeaf1Ecx &&
         (host_cpuid(7, 0).ebx & kLeaf7Ebx) == kLeaf7Ebx &&
         (host_cpuid(kExtended + 1, 0).ecx & kExtendedEcx) == kExtendedEcx;
}

}  // namespace simclock::machine
