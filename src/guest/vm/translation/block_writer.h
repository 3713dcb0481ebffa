#pragma once

#include <span>

#include "guest/vm/translation/page_blocks.h"
#include "guest/vm/translation/sightings.h"

namespace simclock::vm {

// A `rep` string that copies or fills runs in pieces of this size.
inline constexpr uint64_t kStringPieceBytes = 256 << 10;

using PageEntries = std::span<uint32_t, SIMCLOCK_PAGE_BYTES>;

// Whether the instruction that `code` starts with would, if it ran in place.
bool tells_of_host(ByteView code);

// Adds machine code, and the sites that explain it, to the translations.
class BlockWriter {
 public:
  BlockWriter(simclock_translations& memory, ObservedInstructions& observed) : memory_(memory), observed_(observed) {}

  // Drops all code, and writes what every translation uses.
  void start_afresh();
  [[nodiscard]] bool has_room() const;
  // A block that has an entry already takes the place of the one there.
  void write(const simclock_code_page& page, const PageBlocks& blocks, PageEntries entries);

 private:
  simclock_translations& memory_;
  ObservedInstructions& observed_;
  uint32_t end_ = 0;  // Of the code.
};

}  // namespace simclock::vm
