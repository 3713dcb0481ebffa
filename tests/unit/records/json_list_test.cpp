#include "records/store/json_list.h"

#include <gtest/gtest.h>

#include <string>
#include <vector>

namespace simclock::records {
namespace {

TEST(SplitOffNumbers, TakesOnlyTheOutermostListOfThatName) {
  const SplitNumbers split =
      split_off_numbers(R"({"a":{"links":[9]},"b":"links","links": [ 1,20 ,4294967295 ],"c":[2]})", "links");
  EXPECT_EQ(split.numbers, (std::vector<uint32_t>{1, 20, 4294967295}));
  EXPECT_EQ(split.rest, R"({"a":{"links":[9]},"b":"links","links": [],"c":[2]})");
}

TEST(SplitOffNumbers, LeavesAnythingElseToTheParser) {
  for (const char* list : {"[]}", "[1,]}", "[1 2]}", "[-1]}", "[1.5]}", "[4294967296]}", "[[1]]}", "1}", "[1,", "[1"}) {
    const std::string text = std::string(R"({"links":)") + list;
    const SplitNumbers split = split_off_numbers(text, "links");
    EXPECT_TRUE(split.numbers.empty()) << text;
    EXPECT_EQ(split.rest, text);
  }
}

}  // namespace
}  // namespace simclock::records
