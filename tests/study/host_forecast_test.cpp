#include "study/host_forecast.h"

#include <gmock/gmock.h>

#include "cluster/results/results_folder.h"
#include "network/sketch.h"
#include "records/store/run_description.h"
#include "support/scratch_folder.h"

namespace simclock::study {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::UnorderedElementsAre;

constexpr int kVirtualSeconds = 10;

class HostForecastTest : public ::testing::Test {
 protected:
  static engine::PlanRequest distant_hosts() {
    return {.hosts = {{.cores = 1, .machine = 0}, {.cores = 1, .machine = 1}},
            .placement = engine::Placement::kAuto,
            .host_round_trip = 1ms};
  }

  // Two sites of guests.
  void set_distance(Duration latency) {
    const scenario::RouterId first = sketch.router();
    sketch.link(first, sketch.router(), {.latency = latency});
    for (int guest = 0; guest < 100; ++guest) {
      sketch.guest(guest % 2);
    }
  }

  void add_run(cluster::HostId host, double slowdown, int seconds_done) {
    const std::filesystem::path path = folder.path / std::to_string(host);
    std::filesystem::create_directories(records::records_folder(path));
    records::RecordsManifest manifest;
    records::describe_run(path, sketch.scenario, manifest);
    records::write_manifest(path, manifest);
    cluster::ResultsFolder results(path);
    for (int second = 0; second <= seconds_done; ++second) {
      results.append({.wall_seconds = second * slowdown, .virtual_ns = Duration(second * 1s).count()});
    }
    results.write(cluster::Summary{.status = seconds_done == kVirtualSeconds ? "completed" : "running"});
    forecast.follow(path, {host}).has_ended = seconds_done == kVirtualSeconds;
    forecast.update();
  }

  ScratchFolder folder;
  testing::Sketch sketch;
  HostForecast forecast{true, distant_hosts()};
};

TEST_F(HostForecastTest, OffersAllSpareHostsUntilARunHasEnded) {
  EXPECT_THAT(forecast.next_team({0, 1, 2, 3}, 2), ElementsAre(0, 1));
}

TEST_F(HostForecastTest, KeepsTheLastRunForAFastHostThatIsNearlyFree) {
  set_distance(10us);
  add_run(0, 12, kVirtualSeconds);
  add_run(1, 6, kVirtualSeconds - 1);
  EXPECT_THAT(forecast.next_team({0}, 1), IsEmpty());
  EXPECT_THAT(forecast.next_team({0}, 2), ElementsAre(0));
}

TEST_F(HostForecastTest, DoesNotWaitForARunThatGoesOnLongerThanTheOthers) {
  set_distance(10us);
  add_run(0, 12, kVirtualSeconds);
  add_run(1, 6, 2 * kVirtualSeconds);
  EXPECT_THAT(forecast.next_team({0}, 1), ElementsAre(0));
}

TEST_F(HostForecastTest, SpreadsTheLastRunOfAWideNetwork) {
  set_distance(10ms);
  add_run(0, 7, kVirtualSeconds);
  add_run(1, 6, kVirtualSeconds);
  EXPECT_THAT(forecast.next_team({0, 1}, 1), UnorderedElementsAre(0, 1));
}

TEST_F(HostForecastTest, GivesTheLastRunOfATightNetworkTheFastestHost) {
  set_distance(10us);
  add_run(0, 7, kVirtualSeconds);
  add_run(1, 6, kVirtualSeconds);
  EXPECT_THAT(forecast.next_team({0, 1}, 1), ElementsAre(1));
}

}  // namespace
}  // namespace simclock::study
