#include "guest/machine/rewriting/cpuid_sites.h"

#include <gmock/gmock.h>

#include <random>

namespace simclock::machine {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr size_t kPadding = 100;

Bytes among_nops(std::initializer_list<uint8_t> middle) {
  Bytes code(2 * kPadding, 0x90);
  code.insert(code.begin() + kPadding, middle);
  return code;
}

TEST(CpuidSites, FindsTheInstruction) {
  EXPECT_THAT(find_cpuid_sites(among_nops({0x31, 0xc0, 0x0f, 0xa2, 0xc3})), ElementsAre(kPadding + 2));
  EXPECT_THAT(find_cpuid_sites(Bytes{0x89, 0xf8, 0x0f, 0xa2}), ElementsAre(2));
}

TEST(CpuidSites, PassesOverTheSameBytesInAnOperand) {
  EXPECT_THAT(find_cpuid_sites(among_nops({0x31, 0xc0, 0xe8, 0x0f, 0xa2, 0x90, 0x90})), IsEmpty());
}

TEST(CpuidSites, PassesOverTablesOfData) {
  std::mt19937 random(1);
  Bytes table(4 << 20);
  std::ranges::generate(table, std::ref(random));
  for (size_t at = 0; at < table.size(); at += 4096) {
    table[at] = 0x0f;
    table[at + 1] = 0xa2;
  }
  EXPECT_THAT(find_cpuid_sites(table), IsEmpty());
}

}  // namespace
}  // namespace simclock::machine
