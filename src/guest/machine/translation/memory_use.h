#pragma once

#include <boost/container/static_vector.hpp>

#include "guest/machine/decoded.h"
#include "guest/machine/page_access.h"

namespace simclock::machine::translation {

// One of the ways by which an instruction reads or writes memory.
struct MemoryUse {
  static constexpr size_t kMostElements = 16;

  // In the order of their faults. Hints, which never fault, have none.
  static boost::container::static_vector<MemoryUse, 3> all_of(const Decoded& decoded);

  // With `rip` at the instruction. A gather or scatter has one for each element that its mask lets through.
  [[nodiscard]] boost::container::static_vector<uint64_t, kMostElements> addresses(const Decoded& decoded,
                                                                                   const Context& context) const;

  ZydisDecodedOperand operand;
  PageAccess access = PageAccess::kLoad;
  bool is_narrow = false;                          // The sum has 32 bits, before a segment's base is added.
  bool is_conditional = false;                     // A mask or a count may leave it out.
  ZydisRegister mask = ZYDIS_REGISTER_NONE;        // A mask register, or a vector whose signs are the mask.
  ZydisRegister bit_offset = ZYDIS_REGISTER_NONE;  // By which `bts` and its like reach past the operand.
  uint8_t alignment = 1;                           // That it insists on.
  // Of a gather or a scatter.
  uint8_t elements = 0;
  uint8_t index_bytes = 0;
};

}  // namespace simclock::machine::translation
