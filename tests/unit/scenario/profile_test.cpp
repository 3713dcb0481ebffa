#include "scenario/profile_file.h"
#include "unit/scenario/folder.h"

namespace simclock::scenario {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

const std::string kPricedGuest = kHeader + "guests: {g: {run: sleep 1, cpu: {profile: mine.yaml}}}\n";

std::string error_for(const std::string& profile) {
  const Folder folder;
  folder.write("mine.yaml", profile);
  return folder.error(kPricedGuest);
}

TEST(Profile, IsReadBackExactlyAsPrinted) {
  Profile profile;
  for (int64_t price = 1001; const PriceEntry& entry : kPrices) {
    profile.*entry.price = Picoseconds{price += 7919};
  }
  profile.exec = 100ms - Picoseconds{1};
  EXPECT_EQ(parse_profile(format_profile(profile), "mine.yaml"), profile);
  EXPECT_EQ(parse_profile(format_profile({}), "mine.yaml"), Profile{});
}

TEST(Profile, IsStoredOnceAndKeepsTheBuiltInPricesThatItLeavesOut) {
  const Folder folder;
  folder.write("mine.yaml", "\xef\xbb\xbf# Mine.\r\ncycle: 0.4 ns\r\nfork: 1.5ms\r\n");
  const Scenario scenario = folder.load(kHeader + R"(
guests:
  plain: {run: sleep 1}
  priced: {count: 2, run: sleep 1, cpu: {profile: mine.yaml}}
)");
  const Profile expected{.cycle = Picoseconds{400}, .fork = 1500us};
  EXPECT_THAT(scenario.profiles, ::testing::ElementsAre(Profile{}, expected));
  EXPECT_EQ(guest_named(scenario, "plain").cpu.profile, 0U);
  EXPECT_EQ(guest_named(scenario, "priced1").cpu.profile, 1U);
}

TEST(Profile, FaultsAreNamed) {
  EXPECT_THAT(Folder().error(kPricedGuest), AllOf(HasSubstr("cpu.profile"), HasSubstr("cannot read")));
  EXPECT_THAT(error_for(""), HasSubstr("mine.yaml:1: the file is empty"));
  EXPECT_THAT(error_for("cycle: 1ns\nfrok: 1ms"), AllOf(HasSubstr("mine.yaml:2"), HasSubstr("'fork'")));
  EXPECT_THAT(error_for("call: 200"), AllOf(HasSubstr("call"), HasSubstr("a unit")));
  EXPECT_THAT(error_for("call: -5ns"), HasSubstr("0 or more"));
  EXPECT_THAT(error_for("call: 0"), HasSubstr("must be from 1ns"));
  EXPECT_THAT(error_for("byte_copied: 1s"), HasSubstr("must be from"));
  EXPECT_THAT(error_for("- 1ns"), HasSubstr("mine.yaml:1"));
}

TEST(Memory, OfAProcessGuestIsUnlimitedUnlessGiven) {
  const auto guest = [](const std::string& keys) { return kHeader + "guests: {g: {run: sleep 1, " + keys + "}}\n"; };
  EXPECT_EQ(Folder().load(kHeader + kOneGuest).guests[0].memory_bytes, 0U);
  EXPECT_EQ(Folder().load(guest("memory: 2GiB")).guests[0].memory_bytes, uint64_t{2} << 30);
  EXPECT_THAT(Folder().error(guest("memory: 512")), HasSubstr("must be from 1MiB"));
}

}  // namespace
}  // namespace simclock::scenario
