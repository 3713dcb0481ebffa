#include "guest/machine/translation/observer.h"

#include <span>

namespace simclock::machine {

SeenInstruction sighting_of(const translation::GuestInstruction& instruction, const std::optional<Decoded>& decoded) {
  SeenInstruction sighting{instruction.operation, instruction.size,
                           instruction.kind == translation::GuestInstruction::Kind::kString, instruction.is_pause};
  if (!decoded || (!instruction.operation.loads && !instruction.operation.stores)) {
    return sighting;
  }
  for (const ZydisDecodedOperand& operand : std::span(decoded->operands.data(), decoded->instruction.operand_count)) {
    if (operand.type != ZYDIS_OPERAND_TYPE_MEMORY) {
      continue;
    }
    if (operand.mem.type != ZYDIS_MEMOP_TYPE_MEM || sighting.accesses.size() == sighting.accesses.capacity()) {
      sighting.reaches_other_memory = true;
      continue;
    }
    SeenInstruction::Access access{MemoryPlace(decoded->instruction, operand), static_cast<uint16_t>(operand.size / 8),
                                   (operand.actions & ZYDIS_OPERAND_ACTION_MASK_WRITE) != 0};
    // Zydis names the stack pointer as it is after a push.
    if (access.stores && operand.visibility == ZYDIS_OPERAND_VISIBILITY_HIDDEN &&
        access.place.base == &Registers::rsp) {
      access.place.displacement -= access.bytes;
    }
    sighting.accesses.push_back(access);
  }
  return sighting;
}

void AddressObserver::see(const SeenInstruction& sighting, const Registers& registers) {
  Step step{&sighting, registers.rip, {}};
  for (size_t each = 0; each < sighting.accesses.size(); ++each) {
    step.accessed[each] = sighting.accesses[each].place.address(registers);
  }
  see_steps({&step, 1});
}

}  // namespace simclock::machine
