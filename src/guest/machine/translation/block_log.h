#pragma once

// Shows a thread's instructions to an AddressObserver without stopping at each. *Logged* translations write down the
// registers that their addresses come from, and go on to each other until the log is full.

#include <array>
#include <cstdint>

#include "guest/machine/translation/basic_block.h"
#include "guest/machine/translation/translations.h"

namespace simclock::machine::translation {

// One for each host process, like the Meter.
class BlockLog {
 public:
  // The values of each access's base and index follow it.
  struct Entry {
    uint16_t bytes;  // With those values. 0 until the block has begun.
    uint16_t instructions;
    uint32_t first;  // In Translations::logged.
    uint64_t address;
  };

  // Adds the block's instructions to the translations, and gives its entry, but for the address.
  static Entry describe(Translations& translations, const BasicBlock& block);

  // Before a logged block is entered. About so many instructions will be logged, at most.
  void begin(uint64_t address, uint32_t instructions);
  [[nodiscard]] bool is_open() const { return latest != nullptr; }
  // Closes it. If the last block was left early, `last` is the instruction at which.
  void show(const Translations& translations, const Registers& registers, AddressObserver& observer, uint64_t last = 0);

  // Translated code uses these two.
  Entry* latest;
  uint64_t negated_limit;

 private:
  static constexpr size_t kMostWords = 384;
  static constexpr size_t kWordsOfAnEntry = sizeof(Entry) / sizeof(uint64_t);
  static constexpr size_t kMostWordsOfAnInstruction = 2 * SeenInstruction::kMostAccesses;

  std::array<uint64_t, kMostWords + 2 * kWordsOfAnEntry + BasicBlock::kLongest * kMostWordsOfAnInstruction> words_;
};

inline BlockLog block_log;

}  // namespace simclock::machine::translation
