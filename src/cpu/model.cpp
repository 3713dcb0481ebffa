#include "cpu/model.h"

#include <cpuid.h>

#include <array>
#include <cstring>

#include "cpu/features.h"
#include "cpu/xsave_area.h"

namespace simclock::cpu {
namespace {

constexpr uint32_t kExtended = kExtendedLeaves;
constexpr uint32_t kSignature = 0x00830f10;  // kFamily and kModel.
constexpr uint32_t kCacheLineWords = 8;
constexpr uint32_t kSeveralCores = 1U << 28;
constexpr uint32_t kNoHyperthreads = 1U << 1;

CpuidAnswer with_vendor(uint32_t highest_leaf) {
  return {highest_leaf, signature_AMD_ebx, signature_AMD_ecx, signature_AMD_edx};
}

CpuidAnswer name_part(uint32_t part) {
  std::array<CpuidAnswer, 3> name{};
  std::memcpy(static_cast<void*>(&name), kName, sizeof kName);
  return name[part];
}

CpuidAnswer xsave_layout(uint32_t subleaf) {
  switch (subleaf) {
    case 0:
      return {kAnnouncedComponents, kAreaBytes, kAreaBytes, 0};
    case 2:
      return {kAvxBytes, kAvxAt};
    default:
      return {};
  }
}

}  // namespace

CpuidAnswer model_cpuid(uint32_t leaf, uint32_t subleaf, uint32_t core, uint32_t cores) {
  const CpuidAnswer features = announced_bits(leaf);
  switch (leaf) {
    case 0:
      return with_vendor(kXsaveLeaf);
    case 1:
      return {kSignature, core << 24 | cores << 16 | kCacheLineWords << 8, features.ecx | bit_OSXSAVE,
              features.edx | (cores > 1 ? kSeveralCores : 0)};
    case 7:
      return announced_bits(leaf, subleaf);
    case kXsaveLeaf:
      return xsave_layout(subleaf);
    case kExtended:
      return with_vendor(kExtended + 8);
    case kExtended + 1:
      return {kSignature, 0, features.ecx | (cores > 1 ? kNoHyperthreads : 0), features.edx};
    case kExtended + 2:
    case kExtended + 3:
    case kExtended + 4:
      return name_part(leaf - kExtended - 2);
    case kExtended + 5:  // Two first-level caches of 32 KiB.
      return {0xff40ff40, 0xff40ff40, 0x20080140, 0x20080140};
    case kExtended + 6:  // 512 KiB and 16 MiB behind them.
      return {0x48006400, 0x68006400, 0x02006140, 0x00808140};
    case kExtended + 7:
      return features;
    case kExtended + 8:  // 48-bit addresses, and the cores.
      return {0x3030, 0, cores - 1};
    default:
      return {};
  }
}

}  // namespace simclock::cpu
