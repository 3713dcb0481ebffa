#include "records/analysis/journeys.h"

#include <fmt/format.h>
#include <gtest/gtest.h>
#include <tbb/task_arena.h>

#include "scenario/load.h"
#include "unit/records/story.h"

namespace simclock::records {
namespace {

std::vector<std::string> journeys_of(const SavedRun& run, const Filter& filter, size_t packets_in_a_stretch) {
  std::vector<std::string> lines;
  const auto take = [&](const Journey& journey) {
    std::string& line = lines.emplace_back(fmt::format("{} {}:", to_ns(journey.packet.sent), journey.matches_trace));
    for (const auto& [port, joined, queued, arrived] : journey.hops) {
      line += fmt::format(" {} {} {} {},", port, to_ns(joined), queued.count(), to_ns(arrived));
    }
  };
  tbb::task_arena(8).execute([&] { for_each_journey(run, filter, take, packets_in_a_stretch); });
  return lines;
}

// A network that forgets how it began at once, now and then, or never.
class Stretches : public testing::TestWithParam<std::pair<const char*, const char*>> {};

TEST_P(Stretches, GiveTheJourneysOfOneReplay) {
  Story story = make_story("", 4000);
  story.scenario = scenario::parse_scenario(fmt::format(R"(
duration: 10s
network: {{routers: [a, b], links: [{{between: [a, b], latency: 30ms, {}}}]}}
guests: {{g: {{count: 4, at: [a, b], run: /bin/true}}}}
events: [{}]
)",
                                                        GetParam().first, GetParam().second));
  const ResultsFolder folder(story);
  SavedRun run(folder.path);
  run.load_network();
  for (const Filter& filter : {Filter{}, Filter{.from = kStart + 333ms, .until = kStart + 777ms}}) {
    const std::vector<std::string> whole = journeys_of(run, filter, 1 << 20);
    ASSERT_GT(whole.size(), 1000);
    for (const size_t packets : {10, 100, 500}) {
      EXPECT_EQ(journeys_of(run, filter, packets), whole) << packets;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(
    Links, Stretches,
    testing::Values(std::pair("bandwidth: 1Gbps", ""), std::pair("bandwidth: 20Mbps", ""),
                    std::pair("bandwidth: 8Mbps", ""), std::pair("bandwidth: 3Mbps", ""),
                    std::pair("bandwidth: 1Mbps, queue: 20kB", ""), std::pair("loss: 1%", ""),
                    std::pair("jitter: 5ms", ""),
                    std::pair("bandwidth: 20Mbps", "{at: 450ms, for: 200ms, link: [a, b], set: {latency: 5ms}}"),
                    std::pair("bandwidth: 20Mbps", "{at: 450ms, for: 20ms, link: [a, b], set: {loss: 30%}}"),
                    std::pair("bandwidth: 20Mbps", "{at: 450ms, kill: g1}")));

}  // namespace
}  // namespace simclock::records
