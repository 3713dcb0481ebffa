#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <optional>
#include <span>

#include "guest/machine/memory/store_watch.h"

namespace simclock::machine {

// Estimates the faults that the host's page tables cannot tell of, since a restore changes what they say: writes after
// a fork. Of each stretch of such pages one is a probe, which the host keeps read-only. The first store to it stands
// for a fault on every page of the stretch.
class FaultProbes {
 public:
  // Only the watch knows which pages may be open, so it makes all the changes.
  explicit FaultProbes(const StoreWatch& watch) : watch_(watch) {}
  // For a fork.
  void inherit(const FaultProbes& parent);

  // Spreads probes over the runs, which are in order and have none yet. `guard` puts them in force.
  void add(std::span<const Range> runs);
  // Has the host withhold stores from the probes in this part of the region.
  void guard(const Region& region, Range part) const;
  // For a store that faulted. Takes away the probe there, and gives its stretch: from the first of its pages to the
  // last, with any gaps between runs. Nothing if there was none.
  std::optional<Range> on_store(const Region& region, uint64_t address);
  // Takes them away with no fault counted.
  void remove(const Region& region, Range part);

  // The most mappings that they can have added to the host's.
  [[nodiscard]] size_t host_mappings() const { return 2 * pages_.size(); }

  // Since the kernel last cleared it.
  uint64_t faults = 0;

 private:
  struct Stretch {
    uint64_t pages = 0;
    Range extent;
  };

  const StoreWatch& watch_;
  std::map<uint64_t, Stretch> pages_;
  uint64_t draws_ = 0;
  // One store to a vast, sparse mapping must not look like a stall. But each that this holds back makes it likelier
  // that whole stretches are being written, so it doubles.
  uint64_t most_for_a_store_ = 1024;
};

}  // namespace simclock::machine
