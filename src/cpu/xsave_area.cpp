#include "cpu/xsave_area.h"

#include "base/error.h"
#include "cpu/cpuid.h"

namespace simclock::cpu {
namespace {

std::optional<size_t> find_wide_place() {
  uint32_t enabled = 0;
  asm("xgetbv" : "=a"(enabled) : "c"(0) : "rdx");
  if ((enabled & kWideComponents) != kWideComponents) {
    return std::nullopt;
  }
  const CpuidAnswer first = host_cpuid(kXsaveLeaf, 5), last = host_cpuid(kXsaveLeaf, 7);
  ensure(first.ebx <= kWideAt && first.ebx + kWideBytes == last.ebx + last.eax,
         "this CPU saves AVX-512's registers in a layout that is neither Intel's nor AMD's");
  return first.ebx;
}

}  // namespace

std::optional<size_t> wide_place_on_host() {
  static const std::optional<size_t> place = find_wide_place();
  return place;
}

}  // namespace simclock::cpu
