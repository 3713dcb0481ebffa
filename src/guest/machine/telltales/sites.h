#pragma once

// For a file's code that runs in place: finds the telltales that the CPU cannot be made to trap, and puts stand-ins
// there. Where the bytes may be something else, they stay, and the host refuses to run their page, which then runs from
// translations.

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "guest/machine/memory/region_table.h"
#include "guest/machine/rewriting/code_copies.h"

namespace simclock::machine {

struct TelltaleSite {
  enum class Kind : uint8_t {
    kCertain,
    kLikely,    // It reads as an instruction, but so does too much data.
    kUnlikely,  // It seems to be data, or a part of another instruction. Or it is `fnstenv` or `fnsave`.
  };

  uint64_t offset : 56;  // Of its opcode.
  Kind kind;
};

std::vector<TelltaleSite> find_telltale_sites(ByteView code, bool with_cpuid);

// Once for each worker, before it has any host process.
void prepare_telltale_rewriting(bool with_cpuid);

// Those that follow do nothing for any other region.
bool is_code_of_a_file(const Region& region);
// For a region that has just been mapped or given a new protection.
void rewrite_telltales(const Region& region, CodeCopies& copies);
// For a part of it that the host has been told to run again.
void withhold_doubtful_pages(const Region& region, Range part);

// Whether any such opcode starts in the first `starts` bytes, as an instruction or not.
bool may_hold_telltale(ByteView code, size_t starts);

}  // namespace simclock::machine
