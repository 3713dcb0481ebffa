#include "guest/machine/memory/fault_probes.h"

#include <gtest/gtest.h>

namespace simclock::machine {
namespace {

// Nothing is asked of the host for a shared region's probes, until they are guarded.
Region shared_region(uint64_t bytes) { return {.range = {1024 * kMiB, 1024 * kMiB + bytes}, .shared = true}; }

TEST(FaultProbes, WritingAllOfAVastMappingIsChargedForAllItsPages) {
  for (const uint64_t mebibytes : {64, 2048, 8192, 65536}) {
    const Region region = shared_region(mebibytes * kMiB);
    FaultProbes probes;
    probes.add({&region.range, 1});
    for (uint64_t address = region.range.start; address < region.range.end; address += kPageSize) {
      probes.on_store(region, address);
    }
    const uint64_t pages = region.range.size() / kPageSize;
    EXPECT_NEAR(probes.faults, pages, 0.02 * pages) << mebibytes;
  }
}

TEST(FaultProbes, OneStoreToAVastMappingIsNoStall) {
  const Region region = shared_region(65536 * kMiB);
  FaultProbes probes;
  probes.add({&region.range, 1});
  for (uint64_t address = region.range.start; !probes.on_store(region, address);) {
    address += kPageSize;
  }
  EXPECT_EQ(probes.faults * kPageSize, 4 * kMiB);
}

}  // namespace
}  // namespace simclock::machine
