#pragma once

#include <memory>
#include <unordered_map>

#include "base/file_descriptor.h"
#include "guest/vm/translation/block_writer.h"

namespace simclock::vm {

// The translations of one boot's programs. They follow only from what its kernel has asked for, so a replay has the
// same.
class Translator {
 public:
  Translator();
  Translator(const Translator&) = delete;
  ~Translator();

  // For the kernel to map.
  [[nodiscard]] const FileDescriptor& file() const { return file_; }
  // Answers SIMCLOCK_TRANSLATE.
  uint64_t translate(const simclock_code_page& page);
  // Those of a thread that has just stopped, and was asked for `wanted`.
  void show_sightings(size_t wanted, size_t count, machine::InstructionObserver& observer) const;

 private:
  void clear();

  FileDescriptor file_;
  simclock_translations& memory_;
  ObservedInstructions observed_;
  BlockWriter writer_;
  // By the hash of a page that cannot change, or by the frame of one that can.
  std::unordered_map<uint64_t, uint32_t> page_numbers_;
};

}  // namespace simclock::vm
