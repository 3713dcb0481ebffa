#include "guest/machine/layout.h"

namespace simclock::machine {
namespace {

constexpr bool meets_a_program(Range range) {
  const Slot before = range.start < Slot(0).whole().start ? Slot(0) : Slot::holding(range.start);
  return !before.user().within(range).empty() || !Slot(before.number() + 1).user().within(range).empty();
}

// The first places that are no power of two from any program.
constexpr auto kAnnexStarts = [] {
  std::array<uint64_t, guest::kSlotCount> starts{};
  uint64_t start = kAnnexes.start + kHugePageSize;
  for (auto* next = starts.begin(); next != starts.end(); start += LowMemory::kReach) {
    bool suits = true;
    for (uint64_t distance = 256 * kGiB; distance < kAllSlots.end; distance *= 2) {
      suits = suits && !meets_a_program({start + distance, start + distance + kLowMemory.end});
    }
    if (suits) {
      *next++ = start;
    }
  }
  return starts;
}();
static_assert(kAnnexStarts.back() + 2 * LowMemory::kReach <= kAnnexes.end);

}  // namespace

Range Slot::annex() const { return {kAnnexStarts[number()], kAnnexStarts[number()] + kLowMemory.end}; }

}  // namespace simclock::machine
