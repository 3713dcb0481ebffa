#include <gtest/gtest.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <system_error>

#include "base/checksum.h"
#include "base/child_process.h"
#include "base/on_exit.h"
#include "base/packet.h"
#include "base/random.h"
#include "base/result.h"
#include "base/serialize.h"
#include "scenario/scenario.h"

namespace simclock {
namespace {

TEST(Bandwidth, RoundsUpSoThatNoHopIsFree) {
  EXPECT_EQ(link_time(Bandwidth{10'000'000'000}, 1500), 1231ns);
  EXPECT_EQ(Bandwidth{1'000'000'000'000'000}.time_for(1), 1ns);
}

TEST(Checksum, MatchesAKnownIpHeader) {
  const Bytes header = {0x45, 0, 0, 0x73, 0, 0, 0x40, 0, 0x40, 0x11, 0, 0, 192, 168, 0, 1, 192, 168, 0, 199};
  const uint16_t sum = checksum_finish(checksum_add(header));
  EXPECT_EQ(bytes_of(sum)[0], 0xb8);
  EXPECT_EQ(bytes_of(sum)[1], 0x61);
}

TEST(Checksum, MatchesAPlainSumAtEveryLength) {
  Bytes bytes(300);
  Random(1, "checksum").fill(bytes);
  uint32_t plain = 0;
  for (size_t size = 1; size <= bytes.size(); ++size) {
    plain += bytes[size - 1] << (size % 2 == 0 ? 8 : 0);
    ASSERT_EQ(checksum_finish(checksum_add(ByteView(bytes).first(size))), checksum_finish(plain)) << size;
  }
}

TEST(Random, DependsOnSeedAndNameAlone) {
  EXPECT_EQ(Random(1, "a").next(), Random(1, "a").next());
  EXPECT_NE(Random(1, "a").next(), Random(2, "a").next());
  EXPECT_NE(Random(1, "a").next(), Random(1, "b").next());
}

Result<int> doubled(Result<int> input) { return 2 * TRY(input); }

TEST(Result, TryPassesErrorsUp) {
  EXPECT_EQ(*doubled(4), 8);
  EXPECT_TRUE(doubled(Errno{EPIPE}).is(EPIPE));
}

TEST(Serialize, AScenarioSurvivesTheTrip) {
  scenario::Scenario original{.duration = 3s};
  original.guests.push_back({.name = "db", .processes = {{.program = "/bin/true", .stop = at_ns(5)}}});
  const auto copy = decode<scenario::Scenario>(encode(original));
  EXPECT_EQ(copy.duration, 3s);
  EXPECT_EQ(copy.guests.at(0).processes.at(0).stop, at_ns(5));
}

TEST(ChildProcess, IsNotStartedWithoutItsDescriptors) {
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const OnExit restore([&] { setrlimit(RLIMIT_NOFILE, &usual); });
  const rlimit few{4, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &few), 0);
  EXPECT_THROW(start_child({.arguments = {"/bin/true"}, .descriptors = {STDOUT_FILENO, STDOUT_FILENO, STDOUT_FILENO}}),
               std::system_error);
  EXPECT_EQ(waitpid(-1, nullptr, WNOHANG), -1);
}

}  // namespace
}  // namespace simclock
