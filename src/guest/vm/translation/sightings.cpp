#include "guest/vm/translation/sightings.h"

#include "base/hash.h"

namespace simclock::vm {

ObservedInstructions::Entry ObservedInstructions::add(const machine::translation::GuestInstruction& instruction) {
  const auto [known, is_new] = numbers_.try_emplace(hash64(instruction.bytes()), all_.size());
  if (is_new) {
    all_.push_back(machine::sighting_of(instruction, machine::Decoded::from(instruction.bytes())));
    // Where a string goes on after a fault is up to the host's CPU.
    if (instruction.kind == machine::translation::GuestInstruction::Kind::kString) {
      all_.back().accesses.clear();
    }
  }
  return {known->second, !all_[known->second].accesses.empty()};
}

void ObservedInstructions::show(std::span<const simclock_sighting> sightings,
                                machine::InstructionObserver& observer) const {
  static const auto words = [] {
    std::array<uint64_t machine::Registers::*, std::extent_v<decltype(simclock_sighting::registers)>> words{};
    for (size_t number = 0; number < words.size(); ++number) {
      words[number] = machine::word_of(static_cast<ZydisRegister>(ZYDIS_REGISTER_RAX + number));
    }
    return words;
  }();
  machine::Registers registers{};
  for (const simclock_sighting& sighting : sightings) {
    for (size_t number = 0; number < words.size(); ++number) {
      registers.*words[number] = sighting.registers[number];
    }
    registers.rip = sighting.page + sighting.offset;
    // A program's stray store may have changed it.
    if (sighting.instruction < all_.size()) {
      observer.see(all_[sighting.instruction], registers);
    }
  }
}

}  // namespace simclock::vm
