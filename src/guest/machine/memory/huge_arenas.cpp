#include "guest/machine/memory/huge_arenas.h"

#include "guest/machine/memory/host_memory.h"

namespace simclock::machine {

void HugeArenas::add(Slot slot) {
  constexpr uint32_t kGrantsToWaitForOthers = 20'000;
  static_assert(kPackedArenaBytes <= kHugePageSize);
  for (const uint64_t address : {slot.packed_arena().start, slot.packed_arena().end - 1}) {
    wanted_.set((address - kPackedArenas.start) / kHugePageSize);
  }
  grants_left_ = grants_left_ > 0 ? grants_left_ : kGrantsToWaitForOthers;
}

void HugeArenas::move_wanted() {
  for (size_t first = 0, end = 0; first < wanted_.size(); first = ++end) {
    while (end < wanted_.size() && wanted_[end]) {
      ++end;
    }
    if (end > first) {
      host_memory::use_huge_pages(
          {kPackedArenas.start + first * kHugePageSize, kPackedArenas.start + end * kHugePageSize});
    }
  }
  wanted_.reset();
}

}  // namespace simclock::machine
