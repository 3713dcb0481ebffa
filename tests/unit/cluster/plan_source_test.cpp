#include "cluster/coordinator/planning/plan_source.h"

#include <gtest/gtest.h>

#include "scenario/load.h"

namespace simclock::cluster {
namespace {

constexpr uint64_t kMegabyte = 1'000'000;

// Of sixteen guests on four hosts, three are busy. It is fastest to heap the others on one host.
size_t most_guests_after_a_move(uint64_t disk_bytes) {
  const scenario::Scenario scenario =
      scenario::parse_scenario("{duration: 1s, guests: {g: {count: 16, run: /bin/true, access: {latency: 20ms}}}}");
  const RunSettings settings{.placement = engine::Placement::kSpread};
  PlanSource source(scenario, settings);
  source.start_planner(false);
  const Hosts members{0, 1, 2, 3};
  StockBook stocks;
  for (const HostId host : members) {
    Facts facts;
    facts.capacity.cores = 1;
    facts.capacity.machine = host;
    facts.capacity.memory_bytes = 10'000 * kMegabyte;
    source.note_host(host, facts);
    Stock stock;
    stock.disk = host;
    stock.disk_free_bytes = stock.disk_size_bytes = disk_bytes;
    stock.memory_free_bytes = facts.capacity.memory_bytes;
    for (GuestId guest = 4 * host; guest < 4 * host + 4; ++guest) {
      stock.guests[guest] = {kMegabyte, 40 * kMegabyte};
    }
    stocks.note(host, stock);
  }
  const CheckpointManifest start;
  const PlanSource::Situation situation{members, stocks, start, {}};
  Measurements measured;
  measured.guest_load.assign(16, 0.0001);
  std::fill_n(measured.guest_load.begin(), 3, 1);
  size_t most = 0;
  for (const auto& worker : source.sketch_move(situation, measured, source.sketch(situation)).workers) {
    most = std::max(most, worker.guests.size());
  }
  return most;
}

TEST(AMoveForSpeed, CrowdsNoDisk) {
  EXPECT_GT(most_guests_after_a_move(100'000 * kMegabyte), 10U);
  EXPECT_LE(most_guests_after_a_move(2'000 * kMegabyte), 8U);
}

// As after the return of a host. Two guests' files fit on one disk, but no other disk then has room for their copies.
TEST(ARefusalOfFinalFiles, PartsGuestsWhoseFilesHaveFittedTogether) {
  const scenario::Scenario scenario =
      scenario::parse_scenario("{duration: 1s, guests: {g: {count: 3, run: /bin/true}}}");
  const RunSettings settings{.placement = engine::Placement::kSpread};
  PlanSource source(scenario, settings);
  source.start_planner(false);
  const Hosts members{0, 1, 2};
  StockBook stocks;
  for (const HostId host : members) {
    Facts facts;
    facts.capacity.cores = 1;
    facts.capacity.machine = host;
    facts.capacity.memory_bytes = 10'000 * kMegabyte;
    source.note_host(host, facts);
    Stock stock;
    stock.disk = host;
    stock.disk_free_bytes = stock.disk_size_bytes = 63 * kMegabyte;
    stock.memory_free_bytes = facts.capacity.memory_bytes;
    stock.guests[host] = {21 * kMegabyte, 21 * kMegabyte};
    stocks.note(host, stock);
  }
  const CheckpointManifest start;
  source.note_present(source.sketch({{0, 2}, stocks, start, {}}));
  const auto hosts_used = [&] { return source.sketch({members, stocks, start, {}}).workers.size(); };
  EXPECT_EQ(hosts_used(), 2U);
  stocks.note_shortage({Shortage::Of::kFinalFiles, 0});
  EXPECT_EQ(hosts_used(), 3U);
}

// Of eight hosts with five sites each, one has 40% of its speed. Returns the most workers that share a site
// there.
size_t workers_of_a_site_on_a_slow_host(bool is_crowded) {
  constexpr GuestId kGuestsInASite = 30;
  constexpr HostId kSlow = 3;
  const scenario::Scenario scenario = scenario::parse_scenario(R"(
    duration: 1s
    network:
      routers: {hub: {count: 8}}
      fabrics: {site: {count: 40, fat_tree: 12}}
      links:
        - {count: 40, between: ["site{{index}}", "hub{{index / 5}}"], latency: 500us}
        - {count: 8, between: ["hub{{index}}", "hub{{(index + 1) % count}}"], latency: 5ms}
    guests: {g: {count: 1200, at: "site{{index / 30}}", run: /bin/true}})");
  const RunSettings settings{.placement = engine::Placement::kSpread};
  PlanSource source(scenario, settings);
  source.start_planner(false);
  const Hosts members{0, 1, 2, kSlow, 4, 5, 6, 7};
  for (const HostId host : members) {
    Facts facts;
    facts.round_trip = 2ms;
    facts.capacity.cores = 4;
    facts.capacity.machine = host;
    facts.capacity.memory_bytes = 10'000 * kMegabyte;
    source.note_host(host, facts);
  }
  Measurements measured{.guest_load = std::vector(1200, 0.1), .speed = {{kSlow, 0.4}}};
  measured.crowded = is_crowded ? measured.speed : decltype(measured.crowded){};
  const StockBook stocks;
  const CheckpointManifest start;
  source.note_present(source.sketch({members, stocks, start, {}}));
  source.note_measurements(measured);
  std::map<GuestId, std::set<const engine::WorkerSummary*>> sharers;
  const engine::Plan plan = source.sketch({members, stocks, start, {}});
  size_t most = 0;
  for (const auto& worker : plan.workers) {
    for (const GuestId guest : worker.host == kSlow ? worker.guests : std::vector<GuestId>{}) {
      auto& workers = sharers[guest / kGuestsInASite];
      workers.insert(&worker);
      most = std::max(most, workers.size());
    }
  }
  return most;
}

TEST(AMoveForSpeed, SplitsNoSiteAmongWorkersThatWaitForTheirCores) {
  EXPECT_GT(workers_of_a_site_on_a_slow_host(false), 1U);
  EXPECT_LE(workers_of_a_site_on_a_slow_host(true), 1U);
}

}  // namespace
}  // namespace simclock::cluster
