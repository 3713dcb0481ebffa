#include "guest/machine/memory/region_table.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <random>

namespace simclock::machine {
namespace {

constexpr uint64_t kPages = 64;
constexpr uint64_t kFirstPlaceable = 8;
constexpr uint64_t kEndOfPlaceable = 60;

// The table, done slowly: each page's protection, or nothing.
using Model = std::array<std::optional<uint8_t>, kPages>;

Range pages(uint64_t first, uint64_t end) { return {first * kPageSize, end * kPageSize}; }

std::optional<uint64_t> highest_room(const Model& model, uint64_t count, uint64_t ceiling) {
  for (uint64_t end = std::min(ceiling, kEndOfPlaceable); end >= kFirstPlaceable + count; --end) {
    if (std::none_of(&model[end - count], &model[end], [](auto page) { return page.has_value(); })) {
      return (end - count) * kPageSize;
    }
  }
  return std::nullopt;
}

void expect_same(const RegionTable& table, const Model& model) {
  size_t runs = 0;
  for (uint64_t page = 0; page < kPages; ++page) {
    const Region* region = table.find(page * kPageSize);
    ASSERT_EQ(region != nullptr ? std::optional{region->protection} : std::nullopt, model[page]);
    runs += model[page] && (page == 0 || model[page - 1] != model[page]) ? 1 : 0;
  }
  EXPECT_EQ(table.size(), runs);
}

TEST(RegionTable, AgreesWithAPageByPageModel) {
  std::mt19937_64 random(1);
  RegionTable table(pages(kFirstPlaceable, kEndOfPlaceable));
  Model model;
  for (int round = 0; round < 20000 && !testing::Test::HasFailure(); ++round) {
    const uint64_t first = random() % kPages;
    const uint64_t end = std::min(first + 1 + random() % 12, kPages);
    const auto protection = static_cast<uint8_t>(random() % 2);
    const std::span part(&model[first], end - first);
    const auto is_mapped = [](auto page) { return page.has_value(); };
    EXPECT_EQ(table.is_free(pages(first, end)), std::ranges::none_of(part, is_mapped));
    EXPECT_EQ(table.mapped_prefix(pages(first, end)).size() / kPageSize,
              std::ranges::find_if_not(part, is_mapped) - part.begin());
    const uint64_t ceiling = random() % kPages;
    EXPECT_EQ(table.find_room(part.size() * kPageSize, ceiling * kPageSize), highest_room(model, part.size(), ceiling));

    if (const uint64_t action = random() % 3; action == 0) {
      table.insert({.range = pages(first, end), .protection = protection});
      std::ranges::fill(part, protection);
    } else if (action == 1) {
      table.erase(pages(first, end));
      std::ranges::fill(part, std::nullopt);
    } else {
      table.update(pages(first, end), [&](Region& region) { region.protection = protection; });
      std::ranges::replace_if(part, is_mapped, std::optional{protection});
    }
    expect_same(table, model);
  }
}

}  // namespace
}  // namespace simclock::machine
