#include "scenario/rack_name.h"

#include <gtest/gtest.h>

#include <set>

namespace simclock::scenario {
namespace {

TEST(RackName, ThoseThatLookAlikeAreOneRack) {
  for (const char* name : {"a  fi-1", "a fi-1\u00a0", "a f\u200bi-1", "\ufeffa fi-1", "a\u3000fi-1", "a fi\u20111",
                           "\uff41 fi-\uff11", "a\u00ad fi-1", "a\ufe0f fi-1", "a \ufb01-1", "\u0430 f\u0456-1"}) {
    EXPECT_EQ(looks_of_rack(name), "a fi-1") << name;
  }
  EXPECT_EQ(looks_of_rack("\u0391\u0392"), looks_of_rack("\u0410\u0412"));
}

TEST(RackName, ThoseThatLookDifferentAreSeparateRacks) {
  std::set<std::string> racks;
  for (const char* name : {"", "a", "A", "B", "\u00c5", "\u0411", "\u0393", "a b", "ab", "a-b", "a1", "a\uff12"}) {
    EXPECT_TRUE(racks.insert(looks_of_rack(name)).second) << name;
  }
}

}  // namespace
}  // namespace simclock::scenario
