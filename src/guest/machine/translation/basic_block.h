#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>

#include "guest/machine/address_space.h"
#include "guest/machine/decoded.h"
#include "guest/machine/pricing/block_price.h"
#include "guest/machine/translation/guest_instruction.h"

namespace simclock::machine::translation {

// The unit that is priced: from wherever a thread enters it up to its first branch, to the end of its page, or for
// kLongest instructions. Where code can be written to, a store ends it too, since that may change what follows. So
// its extent follows from the guest's code and mappings alone.
struct BasicBlock {
  static constexpr size_t kLongest = BlockPrice::kLongest;

  // Why an address cannot be run.
  struct FetchFault {
    uint64_t address = 0;
    bool beyond_file = false;
  };

  // Returns false, and sets `fault`, if not even the first instruction can be fetched.
  bool decode(const AddressSpace& space, uint64_t address, size_t most = kLongest);

  // The bytes that it follows from. They include those of an instruction that was left to the next block.
  [[nodiscard]] Range range() const { return {instructions.front().address, examined_end}; }

  boost::container::static_vector<GuestInstruction, kLongest> instructions;
  uint64_t examined_end = 0;
  Work price = 0;
  // The vDSO costs no work and has no stopping points, so that a clock read can be repeated.
  bool in_vdso = false;
  FetchFault fault;
};

inline bool ends_blocks_at_stores(const Region& region) {
  return region.shared || (region.protection & PROT_WRITE) != 0;
}

// Nothing if the bytes there are no instruction. They must have been fetched before.
std::optional<Decoded> decode_again(const AddressSpace& space, uint64_t address);
// Whether they are none because they would make one of over 15 bytes, which is a protection fault.
bool is_too_long(const AddressSpace& space, uint64_t address);

}  // namespace simclock::machine::translation
