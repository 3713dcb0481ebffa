#include "pointer_scan.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/error.h"
#include "guest/machine/arena.h"
#include "guest/machine/cpu/switch.h"
#include "guest/machine/translation/meter.h"

// From the linker.
extern "C" char data_start[], end[];

namespace simclock::testing {
namespace {

using machine::Range;
using machine::Slot;

uint64_t address_of(const void* pointer) { return reinterpret_cast<uint64_t>(pointer); }

template <class IsStray>
void scan(Range memory, const char* what, IsStray is_stray, std::vector<std::string>& found) {
  for (uint64_t at = memory.start; at + sizeof(uint64_t) <= memory.end; at += sizeof(uint64_t)) {
    if (const auto word = load<uint64_t>(reinterpret_cast<const uint8_t*>(at)); is_stray(at, word)) {
      found.push_back(
          fmt::format("{} of {} bytes at {:#x} holds {:#x} at {:#x}", what, memory.size(), memory.start, word, at));
    }
  }
}

// Each file's groups of pages are numbered from a multiple of this, so thousands of files reach any address.
constexpr uint64_t kRoundNumber = 1 << 24;

// Addresses within the worker's heap at which no object lies.
Range heap_gap;

bool is_in_arena(uint64_t address, std::span<const uint32_t> slots) {
  const Slot slot = Slot::holding(address);
  return machine::kSlotsAndPackedArenas.contains(address) && std::ranges::count(slots, slot.number()) > 0 &&
         (Range{slot.packed_arena().start, machine::arena_of(slot).packed_part().end}.contains(address) ||
          Range{slot.arena().start, machine::arena_of(slot).other_part().end}.contains(address));
}

}  // namespace

void keep_heap_clear_of_numbers() {
  // Its low half is no likely number. Nor does a stale pointer whose low bytes are cleared, as in padding, lead into
  // it.
  constexpr uint64_t kHeap = 0xd'9b10'0000;
  static_assert(kHeap + machine::kGiB < machine::kBelowArenas.start, "a process that roams would unmap the heap");
  const uint64_t start = machine::page_ceil(address_of(sbrk(0)));
  heap_gap = {start, start};
  // In steps, since the host would not promise so much memory at once.
  while (heap_gap.end < kHeap) {
    const Range step{heap_gap.end, std::min(heap_gap.end + machine::kGiB, kHeap)};
    ensure(brk(reinterpret_cast<void*>(step.end)) == 0 && munmap(step.data(), step.size()) == 0, "moving the heap");
    heap_gap.end = step.end;
  }
}

std::vector<std::string> find_stray_pointers(std::span<const uint32_t> slots) {
  std::vector<std::string> found;
  const Range heap{address_of(end), address_of(sbrk(0))};
  for (const uint32_t number : slots) {
    const Slot slot(number);
    const auto leaves_slot = [&](uint64_t, uint64_t word) {
      return (heap.contains(word) && word % 8 == 0 && word % kRoundNumber != 0 && !heap_gap.contains(word)) ||
             (is_in_arena(word, slots) && Slot::holding(word).number() != number);
    };
    for (const Range block : machine::arena_of(slot).blocks_in_use()) {
      scan(block, "an arena block", leaves_slot, found);
    }
  }
  // These two hold a guest's registers.
  const Range switch_state{address_of(&simclock_switch), address_of(&simclock_switch + 1)};
  const Range meter{address_of(&machine::translation::meter), address_of(&machine::translation::meter + 1)};
  const auto enters_arena = [&](uint64_t at, uint64_t word) {
    return is_in_arena(word, slots) && !switch_state.contains(at) && !meter.contains(at);
  };
  scan({address_of(data_start), address_of(end)}, "the worker's data", enters_arena, found);
  return found;
}

}  // namespace simclock::testing
