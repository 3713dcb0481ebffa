#include "guest/machine/translation/fence.h"

#include <sys/mman.h>

#include <algorithm>

#include "guest/machine/memory/host_memory.h"
#include "guest/machine/translation/memory_use.h"
#include "guest/machine/translation/served.h"
#include "guest/machine/translation/translations.h"

namespace simclock::machine::translation {
namespace {

constexpr uint64_t kStep = uint64_t{1} << Fence::kStepBits;
static_assert(kLowMemory.end % kStep == 0 && kLowMemory.end + 2 * kLowMemory.start < kLookups.start &&
              kGapAfterVdso > kStep);

bool is_mapped_on_host(uint64_t address) {
  unsigned char is_resident = 0;
  return mincore(reinterpret_cast<void*>(page_floor(address)), 1, &is_resident) == 0 || errno != ENOMEM;
}

}  // namespace

void Fence::mark(Range range, int8_t value) {
  std::fill(&steps[range.start / kStep], &steps[(range.end - 1) / kStep] + 1, value);
}

void Fence::mark(Slot slot, int8_t value) {
  // A base register may point a little outside what it is used to reach.
  mark(Range{slot.user().start - kStep, slot.user().end + kStep}, value);
  mark(slot.vdso(), value);
}

void Fence::put_round(Slot slot, Reach reach) {
  static constinit bool is_own = false;  // A fork inherits this together with the pages.
  const Fence& fence = Translations::lookups().fence;
  if (slot.whole().start == fence.start_of_slot_ && reach == fence.reach_) [[likely]] {
    return;
  }
  if (reach != Reach::kAnywhere && !is_own) [[likely]] {
    return Translations::writable_lookups().fence.move_to(slot, reach);
  }
  // Nearly every step differs for such a space, so its process keeps a fence of its own.
  is_own = true;
  void* own = mmap(const_cast<Fence*>(&fence), sizeof fence, PROT_READ | PROT_WRITE,
                   MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED, -1, 0);
  if (own == MAP_FAILED) {
    fail_on_host("give a guest's process its own fence");
  }
  static_cast<Fence*>(own)->move_to(slot, reach);
  if (mprotect(own, sizeof fence, PROT_READ) != 0) {
    fail_on_host("protect a guest's fence");
  }
}

void Fence::move_to(Slot slot, Reach reach) {
  start_of_slot_ == 0 ? steps.fill(-1) : mark(Slot::holding(start_of_slot_), -1);
  if (reach_ == Reach::kYard) {
    mark(Slot::holding(start_of_slot_).yard(), -1);
  }
  mark(kLowMemory, 0);
  mark(slot, 0);
  if (reach == Reach::kYard) {
    mark(slot.yard(), 0);
  } else if (reach == Reach::kAnywhere) {
    for (const Range side : slot.surroundings()) {
      mark(side, 0);
    }
  }
  start_of_slot_ = slot.whole().start;
  reach_ = reach;
}

std::optional<CaughtSignal> Fence::fault_of(const Decoded& decoded, const Context& context) const {
  for (const MemoryUse& use : MemoryUse::all_of(decoded)) {
    for (const uint64_t address : use.addresses(decoded, context)) {
      // Only the CPU knows just which bytes a mask leaves out. Where nothing can be reached, it may choose the fault.
      const bool is_masked =
          use.is_conditional && use.elements == 0 && decoded.instruction.encoding != ZYDIS_INSTRUCTION_ENCODING_LEGACY;
      if (shuts_out(address) &&
          (!is_masked || is_mapped_on_host(address) || is_mapped_on_host(address + use.operand.size / 8 - 1))) {
        return address % use.alignment != 0 ? protection_fault() : page_fault(address, use.access);
      }
    }
  }
  return std::nullopt;
}

}  // namespace simclock::machine::translation
