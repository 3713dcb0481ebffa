#include "guest/machine/telltales/sites.h"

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

std::vector<size_t> sites_in(const Bytes& code, TelltaleSite::Kind kind = TelltaleSite::Kind::kCertain) {
  std::vector<size_t> offsets;
  for (const TelltaleSite site : find_telltale_sites(code, true)) {
    if (site.kind == kind) {
      offsets.push_back(site.offset);
    }
  }
  return offsets;
}

TEST(TelltaleSites, FindsTheInstruction) {
  EXPECT_THAT(sites_in(among_nops({0x31, 0xc0, 0x0f, 0xa2, 0xc3})), ElementsAre(kPadding + 2));
  EXPECT_THAT(sites_in(Bytes{0x89, 0xf8, 0x0f, 0xa2}), ElementsAre(2));
}

TEST(TelltaleSites, FindsOpcodesBehindPrefixes) {
  EXPECT_THAT(sites_in(among_nops({0x31, 0xc9, 0x0f, 0x01, 0xd0})), ElementsAre(kPadding + 2));  // xgetbv
  EXPECT_THAT(sites_in(among_nops({0x48, 0x0f, 0xc7, 0xf0})), ElementsAre(kPadding + 1));        // rdrand
  EXPECT_THAT(sites_in(among_nops({0xf0, 0x48, 0x0f, 0xc7, 0x0f})), IsEmpty());                  // cmpxchg16b
}

TEST(TelltaleSites, PassesOverTheSameBytesInAnOperand) {
  EXPECT_THAT(sites_in(among_nops({0x31, 0xc0, 0xe8, 0x0f, 0xa2, 0x90, 0x90})), IsEmpty());
}

TEST(TelltaleSites, DoubtsWhatItMayNotRewrite) {
  const Bytes lsl_on_memory = among_nops({0x0f, 0x03, 0x07});
  EXPECT_THAT(sites_in(lsl_on_memory, TelltaleSite::Kind::kLikely), ElementsAre(kPadding));
  const Bytes rdrand_in_an_operand = among_nops({0xb8, 0x0f, 0xc7, 0xf0, 0xc3});
  EXPECT_THAT(sites_in(rdrand_in_an_operand, TelltaleSite::Kind::kUnlikely), ElementsAre(kPadding + 1));
}

TEST(TelltaleSites, PassesOverTablesOfData) {
  std::mt19937 random(1);
  Bytes table(4 << 20);
  std::ranges::generate(table, std::ref(random));
  for (size_t at = 0; at < table.size(); at += 4096) {
    std::ranges::copy(Bytes{0x0f, 0xa2}, &table[at]);
    std::ranges::copy(Bytes{0x0f, 0xc7, 0xf0}, &table[at + 2048]);
    std::ranges::copy(Bytes{0x0f, 0x03, 0xc0}, &table[at + 3072]);
  }
  EXPECT_THAT(sites_in(table), IsEmpty());
}

}  // namespace
}  // namespace simclock::machine
