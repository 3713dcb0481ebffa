#include <gmock/gmock.h>

#include <fstream>
#include <iterator>
#include <set>

#include "cpu/features.h"
#include "cpu/model.h"

namespace simclock::cpu {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// The model, with some bits of leaf 7 flipped.
Cpuid changed_by(uint32_t ebx, uint32_t ecx) {
  return [=](uint32_t leaf, uint32_t subleaf) {
    CpuidAnswer answer = model_cpuid(leaf, subleaf);
    if (leaf == 7 && subleaf == 0) {
      answer.ebx ^= ebx;
      answer.ecx ^= ecx;
    }
    return answer;
  };
}

TEST(CpuFeatures, TheModelHasJustThoseThatItAnnounces) {
  EXPECT_THAT(lacking_features(changed_by(0, 0)), IsEmpty());
  EXPECT_THAT(further_features(changed_by(0, 0)), IsEmpty());
}

TEST(CpuFeatures, AreNamedWhereAHostDiffers) {
  const Cpuid host = changed_by(1U << 5 | 1U << 29, 1U << 9);
  EXPECT_THAT(lacking_features(host), ElementsAre("avx2"));
  EXPECT_THAT(further_features(host), ElementsAre("sha_ni", "vaes"));
}

TEST(CpuFeatures, HaveTheNamesThatLinuxGivesThemOnThisHost) {
  std::ifstream file("/proc/cpuinfo");
  const std::set<std::string> flags{std::istream_iterator<std::string>(file), {}};
  const FeatureNames found = further_features(host_cpuid);
  for (const std::string name : {"avx512f", "avx512vbmi", "sha_ni", "vaes", "gfni", "adx", "sse4a", "xsavec", "clwb"}) {
    EXPECT_EQ(std::ranges::count(found, name), flags.count(name)) << name;
  }
}

}  // namespace
}  // namespace simclock::cpu
