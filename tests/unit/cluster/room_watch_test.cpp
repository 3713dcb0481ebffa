#include "cluster/coordinator/planning/room_watch.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "scenario/load.h"

namespace simclock::cluster {
namespace {

using enum RoomWatch::Checkpoint;

constexpr uint64_t kMiB = 1 << 20;
constexpr uint64_t kDiskBytes = 320 * kMiB;
constexpr GuestId kGuests = 24;

// Four equal hosts, with six guests each.
class WatchedRoom : public testing::Test {
 protected:
  WatchedRoom() {
    source_.start_planner(false);
    for (const HostId host : members_) {
      Facts facts;
      facts.capacity.cores = 1;
      facts.capacity.machine = host;
      facts.capacity.memory_bytes = 100 * kDiskBytes;
      source_.note_host(host, facts);
    }
    move();
  }

  // Half a second after the last look. Returns whether guests are to move.
  bool look(const std::map<GuestId, uint64_t>& file_mib, RoomWatch::Checkpoint checkpoint = kOld) {
    looks_ += 1;
    std::map<HostId, Stock> stocks;
    for (const engine::WorkerSummary& worker : plan_.workers) {
      for (const GuestId guest : worker.guests) {
        const uint64_t bytes = file_mib.contains(guest) ? file_mib.at(guest) * kMiB : 0;
        stocks[worker.host].guests[guest] = {14 * kMiB, bytes};
        stocks[worker.host].passing_bytes += bytes;
      }
    }
    for (auto& [host, stock] : stocks) {
      stock.disk = host;
      stock.clock = kStart + looks_ * 1s;
      stock.memory_free_bytes = 100 * kDiskBytes;
      stock.disk_size_bytes = kDiskBytes;
      stock.disk_free_bytes = kDiskBytes - stock.passing_bytes;
      stocks_.note(host, stock);
    }
    return watch_.look(situation(), plan_, checkpoint, WallTime{} + looks_ * 500ms).has_value();
  }

  int moves_for_temporary_files(int looks_at_each) {
    int moves = 0;
    for (GuestId guest = 0; guest < kGuests; ++guest) {
      for (int each = 0; each < looks_at_each; ++each) {
        if (look({{guest, 40}})) {
          ++moves;
          move();
        }
      }
      EXPECT_FALSE(look({}));
    }
    return moves;
  }

  void move() { source_.note_present(plan_ = source_.sketch(situation())); }
  [[nodiscard]] PlanSource::Situation situation() const { return {members_, stocks_, start_, {}}; }

  scenario::Scenario scenario_ =
      scenario::parse_scenario("{duration: 1s, guests: {g: {count: 24, run: /bin/true, access: {latency: 20ms}}}}");
  PlanSource source_{scenario_, RunSettings{.placement = engine::Placement::kSpread}};
  RoomWatch watch_{source_};
  Hosts members_{0, 1, 2, 3};
  StockBook stocks_;
  CheckpointManifest start_;
  engine::Plan plan_;
  int looks_ = 0;
};

TEST_F(WatchedRoom, BriefFilesMoveNobody) { EXPECT_EQ(moves_for_temporary_files(2), 0); }

// The first move puts more guests on the other hosts, so one of those may then be fuller than any has been.
TEST_F(WatchedRoom, FilesThatLastAWhileMoveGuestsOnlyUntilTheyHaveBeenSeenToGo) {
  EXPECT_THAT(moves_for_temporary_files(20), testing::AnyOf(1, 2));
  EXPECT_TRUE(look({{2, 25}, {3, 25}, {4, 25}}, kNew));
}

TEST_F(WatchedRoom, FilesThatTwoCheckpointsHadMoveGuests) {
  EXPECT_FALSE(look({{0, 25}, {1, 25}}, kNew));
  EXPECT_TRUE(look({{0, 25}, {1, 25}}, kNew));
}

TEST_F(WatchedRoom, FilesThatGoOnGrowingAreNotWaitedOut) {
  EXPECT_FALSE(look({{0, 20}, {1, 20}}));
  EXPECT_TRUE(look({{0, 30}, {1, 30}}));
}

TEST_F(WatchedRoom, ACheckpointThatHasJustFittedCountsForMoreThanTheEstimate) {
  EXPECT_FALSE(look({{0, 50}, {1, 50}}));
  EXPECT_TRUE(look({{0, 50}, {1, 50}}, kPresent));
}

TEST_F(WatchedRoom, APlanThatChangesNothingIsNoRelief) {
  look({{0, 30}, {1, 30}});
  EXPECT_FALSE(watch_.relieves(RoomWatch::Lack::kForCheckpoints, situation(), plan_, plan_));
  EXPECT_TRUE(watch_.relieves(RoomWatch::Lack::kForCheckpoints, situation(), plan_, source_.sketch(situation())));
}

}  // namespace
}  // namespace simclock::cluster
