#include "guest/machine/counting/path.h"

#include <sys/mman.h>

#include <algorithm>

namespace simclock::machine {
namespace {

using Kind = Instruction::Kind;

// Past this, a path ends at its next jump: a cut anywhere else would start paths in the middle of every loop.
constexpr int32_t kHeavyEnough = 48;
// Changeable code is checked against its translation at every entry, however soon the thread leaves the path.
constexpr uint64_t kMostChangeableBytes = 96;

bool is_changeable(const AddressSpace& space, uint64_t address) {
  const Region& region = *space.regions().find(address);
  return region.shared || (region.protection & PROT_WRITE) != 0;
}

bool can_translate(Slot slot, uint64_t address, const Instruction* instruction) {
  return instruction != nullptr && (instruction->kind == Kind::kMovable || instruction->is_branch()) &&
         !jumps_to_stub(slot, address, *instruction);
}

// The jump back from a stub is ours, and a count may not show whether a call site has been rewritten.
int32_t weight_of(Slot slot, uint64_t address, const Instruction& instruction) {
  return instruction.kind == Kind::kJump && is_stub(slot, address) ? 0 : instruction.weight;
}

bool is_likely_taken(const Instruction& instruction) {
  return instruction.kind == Kind::kConditionalJump
             ? instruction.distance <= 0
             : instruction.kind == Kind::kJump || instruction.kind == Kind::kCall;
}

}  // namespace

bool jumps_to_stub(Slot slot, uint64_t address, const Instruction& instruction) {
  return instruction.kind == Kind::kJump && instruction.is_direct() && is_stub(slot, address + instruction.distance);
}

Path Path::from(const AddressSpace& space, uint64_t address, size_t most_parts) {
  Path path{.end = address, .changeable = {address, address}};
  int32_t total = 0;
  while (path.parts.size() < most_parts) {
    const uint64_t at = path.end;
    const Instruction* next = Instruction::at(space, at);
    if (!can_translate(space.slot(), at, next) || total + next->weight > kHeaviest) {
      break;
    }
    if (const uint64_t end = at + next->size; is_changeable(space, at) || !path.changeable.empty()) {
      if (at < address || at > path.changeable.end || end > address + kMostChangeableBytes) {
        break;
      }
      path.changeable.end = std::max(path.changeable.end, end);
    }
    const Part& part =
        path.parts.emplace_back(Part{at, *next, weight_of(space.slot(), at, *next), is_likely_taken(*next)});
    total += part.weight;
    path.end = at + (part.taken ? next->distance : next->size);
    if ((next->is_branch() && !next->is_direct()) || (part.taken && total >= kHeavyEnough)) {
      break;
    }
  }
  return path;
}

}  // namespace simclock::machine
