#include "cluster/protocol/host_table.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "base/serialize.h"
#include "cluster/protocol/copy_places.h"

namespace simclock::cluster {
namespace {

using testing::HasSubstr;
using testing::Optional;

// Host N has the disk N + 10, and the user has put it in the Nth of these racks.
HostList table_in(std::string_view racks) {
  HostList table{.has_racks = true};
  for (const char rack : racks) {
    const auto number = static_cast<uint16_t>(table.hosts.size());
    table.hosts.push_back(
        {.address = {"h", number}, .state = HostState::kMember, .disk = number + 10, .named_rack = {rack}});
  }
  return table;
}

std::string racks_of(const HostList& table) {
  std::string racks;
  for (const ListedHost& host : table.hosts) {
    racks += host.rack().empty() ? "?" : host.rack();
  }
  return racks;
}

TEST(HostTable, AKnownDiskKeepsItsRack) {
  EXPECT_EQ(greet(table_in("aab"), {2, 12}, {}).table.hosts, table_in("aab").hosts);
}

TEST(HostTable, AnEmptyDiskRetiresTheHostAtItsAddressAndHasOnlyItsOwnRack) {
  const HostList after = greet(table_in("aab"), {2, 99}, {}).table;
  EXPECT_EQ(racks_of(after), "aa?");
  EXPECT_EQ(host_with_disk(after.hosts, 12), std::nullopt);
  EXPECT_EQ(racks_of(greet(table_in("aab"), {2, 99, "c"}, {}).table), "aac");
  EXPECT_EQ(racks_of(greet(table_in("aab"), {2, 99, "", {"c"}}, {}).table), "aac");
}

TEST(HostTable, DisksThatSwapAddressesKeepTheirNumbersAndRacks) {
  HostList swapped = table_in("aab");
  std::swap(swapped.hosts[1].address, swapped.hosts[2].address);
  const Greeted first = greet(table_in("aab"), {1, 12}, {0});
  EXPECT_TRUE(first.is_misdirected);
  EXPECT_EQ(first.table.hosts, swapped.hosts);
  // The other call was under way meanwhile.
  for (const uint64_t disk : {11, 99}) {
    const Greeted late = greet(swapped, {.called_as = 2, .disk = disk, .address = {"h", 2}}, {0});
    EXPECT_TRUE(late.is_misdirected);
    EXPECT_EQ(late.table.hosts, swapped.hosts);
  }
  const Greeted again = greet(swapped, {.called_as = 2, .disk = 12, .address = {"h", 1}}, {0});
  EXPECT_FALSE(again.is_misdirected);
  EXPECT_EQ(again.table.hosts, swapped.hosts);
}

TEST(HostTable, ARackThatWasNamedForOneDataFolderDoesNotHoldForItsCopy) {
  const HostList table = greet(table_in("aab"), {.called_as = 2, .disk = 12, .data_folder = 5}, {}).table;
  EXPECT_EQ(racks_of(greet(table, {.called_as = 2, .disk = 12, .data_folder = 5}, {}).table), "aab");
  EXPECT_EQ(racks_of(greet(table, {.called_as = 2, .disk = 12, .data_folder = 7}, {}).table), "aa?");
  EXPECT_EQ(racks_of(greet(table, {2, 12, "c", {}, false, 7}, {}).table), "aac");
  const HostList named = greet(table, {2, 12, "", {"c"}, false, 7}, {}).table;
  EXPECT_EQ(racks_of(greet(named, {.called_as = 2, .disk = 12, .data_folder = 7}, {}).table), "aac");
}

TEST(HostTable, ACopyOfAConnectedDiskIsRefusedAndSoIsADrainedOne) {
  EXPECT_THAT(greet(table_in("aab"), {1, 12}, {2}).refusal, Optional(HasSubstr("is host2")));
  HostList table = table_in("aab");
  table.hosts[2].state = HostState::kDrained;
  EXPECT_THAT(greet(table, {1, 12}, {}).refusal, Optional(HasSubstr("is host2")));
  table.hosts[2].had_sigterm = true;
  EXPECT_EQ(greet(table, {1, 12}, {}).refusal, std::nullopt);
}

TEST(HostTable, SourcesThatDisagreeAreRefusedAndChangeNothing) {
  for (const Hello& hello :
       {Hello{2, 12, "a"}, Hello{2, 12, "", {"a"}}, Hello{2, 99, "a", {"b"}}, Hello{2, 12, "b", {"a", true}}}) {
    const Greeted greeted = greet(table_in("aab"), hello, {});
    EXPECT_THAT(greeted.refusal, Optional(testing::AllOf(HasSubstr(" a"), testing::ContainsRegex("rack,? b"))))
        << hello.stated_rack << hello.named_rack.name;
    EXPECT_EQ(greeted.table.hosts, table_in("aab").hosts);
  }
}

TEST(HostTable, AUserMovesAHostWithItsAgentsConsentOrAfterAMove) {
  EXPECT_EQ(racks_of(greet(table_in("aab"), {2, 12, "c", {"c"}}, {}).table), "aac");
  EXPECT_EQ(racks_of(greet(table_in("aab"), {2, 12, "", {"c", true}}, {}).table), "aac");
}

TEST(HostTable, AStatedRackLastsOnlyWhileItIsStated) {
  HostList table{.hosts = {{}}};
  table = greet(table, {0, 7, "a"}, {}).table;
  table = greet(table, {0, 7, "b"}, {}).table;
  EXPECT_EQ(racks_of(table), "b");
  table = greet(table, {0, 7}, {}).table;
  EXPECT_EQ(racks_of(table), "?");
  EXPECT_TRUE(table.has_racks);
}

TEST(HostTable, NoGreetingsGiveADiskARackThatWasNeverSaidOfIt) {
  Random random(1, "greetings");
  HostList table = table_in("0123");
  for (int round = 0; round < 20'000; ++round) {
    const uint64_t disk = 10 + random.below(8);
    const auto perhaps_its_rack = [&] { return random.chance(0.3) ? std::to_string(disk - 10) : ""; };
    const Hello hello{static_cast<HostId>(random.below(4)), disk, perhaps_its_rack(), {perhaps_its_rack()}};
    table = greet(std::move(table), hello, {static_cast<HostId>(random.below(4))}).table;
    for (const ListedHost& host : table.hosts) {
      ASSERT_THAT(host.rack(), testing::AnyOf("", std::to_string(host.disk.value() - 10)));
    }
  }
}

// A host as formats 7 to 9 stored it.
struct HostOfFlags {
  scenario::HostAddress address{"h", 1};
  std::string rack = "a";
  bool is_spare = true;
  bool was_added = true;
  bool is_drained = false;
  bool has_left = false;
  std::optional<uint64_t> disk;
  SIMCLOCK_FIELDS(address, rack, is_spare, was_added, is_drained, has_left, disk)
};

TEST(HostTable, EveryHostOfAnEarlierFormatOpensAndKeepsTheBytesThatItsSealHashes) {
  struct EighthFormat : cereal::BinaryOutputArchive, StoredFormat {
    explicit EighthFormat(std::ostream& stream) : BinaryOutputArchive(stream), StoredFormat{8} {}
  };
  for (int flags = 0; flags < 16; ++flags) {
    const HostOfFlags old{.is_drained = (flags & 1) != 0,
                          .has_left = (flags & 2) != 0,
                          .disk = (flags & 4) != 0 ? std::optional<uint64_t>(5) : std::nullopt};
    const std::string ninth = encode(old) + encode(uint64_t{77}) + encode(std::optional<std::string>("b"));
    const auto host =
        (flags & 8) != 0 ? decode_stored<ListedHost>(ninth, {9}) : decode_stored<ListedHost>(encode(old), {8});
    EXPECT_EQ(host.rack(), "a");
    EXPECT_EQ(host.is_barred(), old.is_drained);
    EXPECT_EQ(host.is_drained(), old.is_drained || old.has_left);
    EXPECT_EQ(host.counts(), old.disk && !old.is_drained && !old.has_left);
    std::ostringstream stream;
    EighthFormat{stream}(decode<ListedHost>(encode(host)));
    EXPECT_EQ(stream.str(), encode(old));
  }
}

TEST(HostTable, AHostWithoutASureRackIsNoSecondRackAndItsFilesGetOneMoreKeeper) {
  Roster roster(1s);
  for (HostId host = 0; const char* rack : {"", "a", "a", "b", ""}) {
    roster.connect(host, host, {});
    roster.of(host++).rack = rack;
  }
  roster.expect_racks();
  EXPECT_EQ(spread_of(roster, {0, 1}, 2).racks, 1U);
  EXPECT_EQ(spread_of(roster, {0, 4}, 2).racks, 1U);
  EXPECT_EQ(spread_of(roster, {0, 1, 3}, 3).racks, 2U);
  const auto beside = [](Hosts keepers) {
    return CopyChoice{std::move(keepers), {0, 1, 2, 3, 4}, {}, [](HostId host) { return host == 4 ? 1 : 0; }};
  };
  EXPECT_EQ(next_keeper(roster, beside({1})), 3U);
  EXPECT_EQ(extra_keeper(roster, beside({0, 1}), 2), 3U);
  EXPECT_EQ(extra_keeper(roster, beside({0, 1, 3}), 2), std::nullopt);
}

}  // namespace
}  // namespace simclock::cluster
