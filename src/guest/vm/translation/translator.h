#pragma once

#include <memory>
#include <unordered_map>

#include "base/file_descriptor.h"
#include "guest/vm/translation/block_writer.h"

namespace simclock::vm {

// The translations of the programs of all this worker's VMs, none of which runs while another does. They are only a
// cache: no guest can tell what is in it.
class Translator {
 public:
  // Call it, and all that is not const, in a WorkerScope.
  static Translator& of_worker();
  Translator(const Translator&) = delete;

  // For the kernels to map.
  [[nodiscard]] const FileDescriptor& file() const { return file_; }
  // Answers SIMCLOCK_TRANSLATE. `owner` stands for the kernel that asks.
  uint64_t translate(const simclock_code_page& page, uint64_t owner);
  void show(std::span<const simclock_sighting> sightings, machine::InstructionObserver& observer) const {
    observed_.show(sightings, observer);
  }
  // Only between runs, since their sightings have numbers from before.
  void limit_observed();

 private:
  Translator();
  void clear();

  FileDescriptor file_;
  simclock_translations& memory_;
  ObservedInstructions observed_;
  BlockWriter writer_;
  // By the hash of a page that cannot change, or by the owner and frame of one that can.
  std::unordered_map<uint64_t, uint32_t> page_numbers_;
};

}  // namespace simclock::vm
