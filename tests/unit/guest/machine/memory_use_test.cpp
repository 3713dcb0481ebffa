#include "guest/machine/translation/memory_use.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>
#include <vector>

namespace simclock::machine::translation {
namespace {

// A guest that jumps into its data has any bytes translated, and that must not harm the worker. None is run here.
TEST(MemoryUse, IsWellFormedForAnyInstruction) {
  const std::vector<Bytes> starts{{}, {0x0f}, {0x67}, {0x66, 0x0f, 0x38}, {0xc4, 0xe2}, {0x62}, {0x62, 0xf2, 0x7d}};
  std::mt19937 random(1);
  const Context context;
  int gathers = 0;
  for (int round = 0; round < 2'000'000; ++round) {
    Bytes code = starts[round % starts.size()];
    while (code.size() < 15) {
      code.push_back(static_cast<uint8_t>(random()));
    }
    const std::optional<Decoded> decoded = Decoded::from(code);
    if (!decoded) {
      continue;
    }
    for (const MemoryUse& use : MemoryUse::all_of(*decoded)) {
      const char* name = ZydisMnemonicGetString(decoded->instruction.mnemonic);
      ASSERT_TRUE(std::has_single_bit(use.alignment)) << name;
      ASSERT_LE(use.addresses(*decoded, context).size(), std::max<size_t>(use.elements, 1)) << name;
      if (use.operand.mem.type == ZYDIS_MEMOP_TYPE_VSIB) {
        ++gathers;
        ASSERT_TRUE(use.elements >= 2 && use.elements <= MemoryUse::kMostElements) << name;
        ASSERT_TRUE(use.is_conditional && std::has_single_bit(use.operand.mem.scale)) << name;
      }
    }
  }
  EXPECT_GT(gathers, 100);
}

TEST(MemoryUse, IncludesADestinationThatOnlyARegisterNames) {
  const Bytes movdir64b{0x66, 0x0f, 0x38, 0xf8, 0x06}, clzero{0x0f, 0x01, 0xfc};
  for (const Bytes& code : {movdir64b, clzero}) {
    const MemoryUse last = MemoryUse::all_of(Decoded::from(code).value()).back();
    EXPECT_EQ(last.access, PageAccess::kStore);
    EXPECT_EQ(last.operand.mem.base, ZYDIS_REGISTER_RAX);
  }
}

}  // namespace
}  // namespace simclock::machine::translation
