#pragma once

#include <cstdint>
#include <vector>

#include "guest/machine/memory/region_table.h"

namespace simclock::machine {

class AddressSpace;

// What a host process still has mapped of a forked space that has ended. A later fork of the same program needs nearly
// the same, and to mend the difference costs far less than a new process, which faults on every page that it uses.
class Remnant {
 public:
  // Whether the space is small and plain enough to be copied page by page, and so to leave or to take over a remnant.
  static bool suits(const AddressSpace& space);

  // For a space that has just been forked.
  explicit Remnant(const AddressSpace& space);
  [[nodiscard]] bool resembles(const AddressSpace& space) const;

  // The rest are for the process that has the mappings. This one comes as that space ends.
  void record(const AddressSpace& space);
  // Makes the mappings those of another space, yet to be guarded. Its touched pages must then all be filled.
  void reshape(const AddressSpace& space) const;
  // For whole pages of one region.
  static void fill(const Region& region, Range pages, const uint8_t* contents);

 private:
  // Equal for mappings that differ only in their protection and their own pages.
  struct Source {
    enum class Kind : uint8_t { kUnknown, kAnonymous, kVdso, kUnchanging, kChanging };

    uint64_t file = 0;    // A checksum if it cannot change, and otherwise the host's inode.
    uint64_t origin = 0;  // Where the file's start would be.
    Kind kind = Kind::kUnknown;
    bool shared = false;
    bool may_write = false;

    bool operator==(const Source&) const = default;
  };
  struct Mapping {
    Range range;
    Source source;
    int protection = 0;  // On the host, or kMixed.
    bool may_have_own_pages = false;
  };
  static constexpr int kMixed = -1;

  static Source source_of(const Region& region);
  void reshape(const AddressSpace& space, const Region& region) const;
  void unmap_surplus(const RegionTable& regions) const;

  uint64_t program_key_;
  std::vector<Source> inherited_;  // Of those that can change.
  std::vector<Mapping> mappings_;
};

}  // namespace simclock::machine
