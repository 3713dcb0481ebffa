#include "base/file_descriptor.h"
#include "base/random.h"
#include "unit/scenario/any_text.h"

namespace simclock::scenario {
namespace {

// Replaces a short stretch by nothing, by an awkward word, or by another stretch.
void mutate(std::string& text, Random& random) {
  constexpr std::array kWords{"",   "0",  "-1",    "1e99", "[]", "{}", "~",  "''",
                              "{{", "}}", "*base", "..",   ": ", "\n", "nan"};
  const std::string piece = random.chance(0.5) ? kWords[random.below(kWords.size())]
                                               : text.substr(random.below(text.size()), random.below(12));
  const size_t at = random.below(text.size());
  text.replace(at, random.below(6), piece);
}

TEST(Mutation, DamagedScenariosAreRefusedOrHoldTogether) {
  const AnyText any;
  for (const char* name : {"native.yaml", "shadow.yaml"}) {
    const std::string original = read_file(std::string(SIMCLOCK_SOURCE_DIR "/tests/fuzz/scenario-seeds/") + name);
    ASSERT_TRUE(any.load(original)) << name;
    Random random(1, name);
    int accepted = 0;
    for (int round = 0; round < 3000; ++round) {
      std::string text = original;
      do {
        mutate(text, random);
      } while (random.chance(0.3));
      ASSERT_NO_THROW(accepted += any.load(text) ? 1 : 0) << text;
    }
    EXPECT_GT(accepted, 50) << "too few mutants get past the parser to test what lies behind it";
  }
}

}  // namespace
}  // namespace simclock::scenario
