#include "guest/machine/memory/fault_probes.h"

#include <gtest/gtest.h>

namespace simclock::machine {
namespace {

// Only addresses are taken, which are not given back.
Region vast_region(uint64_t bytes) {
  const auto start =
      reinterpret_cast<uint64_t>(mmap(nullptr, bytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0));
  return {.range = {start, start + bytes}};
}

TEST(FaultProbes, WritingAllOfAVastMappingIsChargedForAllItsPages) {
  for (const uint64_t mebibytes : {64, 2048, 8192, 65536}) {
    const Region region = vast_region(mebibytes * kMiB);
    const StoreWatch watch;
    FaultProbes probes(watch);
    probes.add({&region.range, 1});
    for (uint64_t address = region.range.start; address < region.range.end; address += kPageSize) {
      probes.on_store(region, address);
    }
    const uint64_t pages = region.range.size() / kPageSize;
    EXPECT_NEAR(probes.faults, pages, 0.02 * pages) << mebibytes;
  }
}

TEST(FaultProbes, OneStoreToAVastMappingIsNoStall) {
  const Region region = vast_region(65536 * kMiB);
  const StoreWatch watch;
  FaultProbes probes(watch);
  probes.add({&region.range, 1});
  for (uint64_t address = region.range.start; !probes.on_store(region, address);) {
    address += kPageSize;
  }
  EXPECT_EQ(probes.faults * kPageSize, 4 * kMiB);
}

}  // namespace
}  // namespace simclock::machine
