#pragma once

#include <span>
#include <unordered_map>
#include <vector>

#include "guest/machine/translation/observer.h"
#include "guest/vm/linux/board/translation.h"

namespace simclock::vm {

// The instructions that observed translations name in their sightings.
class ObservedInstructions {
 public:
  struct Entry {
    uint32_t number;
    bool has_addresses;
  };

  Entry add(const machine::translation::GuestInstruction& instruction);
  void show(std::span<const simclock_sighting> sightings, machine::InstructionObserver& observer) const;
  [[nodiscard]] size_t size() const { return all_.size(); }

 private:
  std::unordered_map<uint64_t, uint32_t> numbers_;  // By the hash of their bytes.
  std::vector<machine::SeenInstruction> all_;
};

}  // namespace simclock::vm
