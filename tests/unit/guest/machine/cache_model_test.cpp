#include "guest/machine/pricing/cache_model.h"

#include <gtest/gtest.h>

#include <functional>

namespace simclock::machine {
namespace {

// Of 200 loads that follow so many others.
int loads_from_memory(uint64_t before, const std::function<uint64_t(uint64_t)>& address_of) {
  CacheModel model;
  int count = 0;
  for (uint64_t number = 0; number < before + 200; ++number) {
    const bool misses = model.see(0x1000, address_of(number)).level == CacheModel::Level::kMemory;
    count += misses && number >= before ? 1 : 0;
  }
  return count;
}

TEST(CacheModel, DataThatCannotFitMissesBeforeTheModelIsFull) {
  EXPECT_GT(loads_from_memory(100, [](uint64_t number) { return mix64(number) % (512 << 20); }), 180);
}

TEST(CacheModel, DataThatFitsDoesNotMissWhileItIsNew) {
  EXPECT_EQ(loads_from_memory(0, [](uint64_t number) { return mix64(number) % (8 << 20); }), 0);
}

TEST(CacheModel, AFewLinesFitHoweverFarApartTheyLie) {
  EXPECT_LT(loads_from_memory(6000, [](uint64_t number) { return mix64(number % 2000) % (1 << 30); }), 20);
}

}  // namespace
}  // namespace simclock::machine
