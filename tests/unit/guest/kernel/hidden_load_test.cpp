#include "guest/kernel/cpu/hidden_load.h"

#include <gmock/gmock.h>

namespace simclock::kernel {
namespace {

using testing::HasSubstr;

// Each sample is 4 ms of work.
std::string warning_after(int samples, Duration gap, bool in_traffic = false, uint32_t cores = 1) {
  HiddenLoad load(cores);
  for (int sample = 0; sample < samples; ++sample) {
    if (in_traffic) {
      load.note_packet();
    }
    load.add(kStart + 10s + sample * gap, 4ms);
  }
  return load.warning().value_or("");
}

TEST(HiddenLoad, IsMoreWorkThanTheCoresCouldDoForAWhile) {
  EXPECT_EQ(warning_after(100'000, 5ms), "");
  EXPECT_EQ(warning_after(100, 0ms), "");
  EXPECT_THAT(warning_after(2000, 3ms), HasSubstr("about 8 s of real CPU time passed in 6 s on 1 core,"));
  EXPECT_EQ(warning_after(2000, 3ms, false, 2), "");
}

TEST(HiddenLoad, IsToldSoonerOfAGuestThatServesOthers) {
  EXPECT_THAT(warning_after(100, 1ms, true), HasSubstr("about 0.4 s of real CPU time passed in 0.1 s"));
  EXPECT_EQ(warning_after(100, 1ms, false), "");
}

}  // namespace
}  // namespace simclock::kernel
