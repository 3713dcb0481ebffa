#include <set>

#include "events/decisions.h"
#include "unit/scenario/folder.h"

namespace simclock::scenario {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

std::string with_guests(const std::string& guests) {
  return kHeader + "x-g: &g {run: sleep 1}\nguests: {" + guests + "}\n";
}

std::string with_event(const std::string& events) {
  return kHeader + R"(
network: {routers: [a, b, c], links: [{between: [a, b]}, {between: [b, c], paths: 9}]}
guests: {db: {count: 2, at: a, run: sleep 1}}
events: [)" +
         events + "]\n";
}

TEST(Waiting, BadInputIsRefusedWithItsCause) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {with_guests("a: {<<: *g, after: [a]}"), "a cycle, so none of it could start: a waits for a"},
      {with_guests("z: {<<: *g, after: a}, a: {<<: *g, after: b}, b: {<<: *g, after: {c: started}}, "
                   "c: {<<: *g, count: 2, after: a}"),
       "c0 waits for a, which waits for b, which waits for c0"},
      {with_guests("a: {<<: *g, after: [bb]}, b: *g"), "unknown guest or group 'bb'"},
      {with_guests("a: {<<: *g, after: {b: healthy}}, b: *g"), "unknown condition 'healthy'"},
      {with_guests("a: {<<: *g, delay: 1s}"), "counts from the end of an 'after'"},
      {with_guests("a: {<<: *g, ready: {}}"), "one of these is needed: prints, listens, command"},
      {with_guests("a: {<<: *g, ready: {prints: '('}}"), "is not a regular expression"},
      {with_guests("a: {<<: *g, ready: {listens: 65536}}"), "out of range"},
      {with_guests("a: {<<: *g, ready: {listens: 1, every: 1s}}"), "'every' goes with 'command'"},
      {with_guests("a: {<<: *g, ready: {command: 'true', every: 0}}"), "at least 1ms"},
      {with_guests("a: {<<: *g, ready: {command: no-such-program}}"), "unknown program"},
      {with_guests("a: {<<: *g, restart: unless-stopped}"), "none of: always, on-failure"},
      {with_guests("a: {<<: *g, aliases: [B]}, b: *g"), "which is another guest's name"},
      {with_guests("a: {<<: *g, hostname: localhost}"), "already means an address"},
      {with_guests("a: {<<: *g, count: 2, address: 10.1.1.1}"), "duplicate address"},
      {with_guests("a: {<<: *g, address: 127.0.0.2}"), "not an IPv4 address that a host can have"},
      {with_guests("a: {<<: *g, names: {x: a}}"), "is not an IP address"},
      {with_event("{when: {ready: db}, at: 1s, kill: db}"), "'at' cannot be combined with 'when'"},
      {with_event("{at: 1s, delay: 1s, kill: db}"), "counts from a 'when'"},
      {with_event("{when: 1s, kill: db}"), "a time goes under 'at'"},
      {with_event("{when: {printed: x}, kill: db}"), "'by' is missing"},
      {with_event("{when: {ready: db, by: db}, kill: db}"), "'by' goes with 'printed'"},
      {with_event("{when: {ready: {last_printed: x, among: db}}, kill: db}"), "cannot stand inside"},
      {with_event("{when: {ready: db}, start: db}"), "has not been killed"},
      {with_event("{at: 1s, exec: db}"), "'command' is missing"},
      {with_event("{at: 1s, exec: db, command: 'true', for: 1s}"), "'for' cannot be combined with 'exec'"},
      {with_event("{at: 1s, kill: db0, address: new}"), "a 'kill' that has a 'for'"},
      {with_event("{at: 1s, kill: db0, for: 1s, address: 10.0.0.2}"), "'db1' already has 10.0.0.2"},
      {with_event("{at: 1s, guest: db, set: {disk: {fsync: 2ms..1ms}}}"), "ends before it starts"},
      {with_event("{at: 1s, guest: db, set: {disk: {fsync: 1ms..61min}}}"), "set.disk.fsync: a disk may take at most"},
      {with_event("{at: 1s, link: [a, b], set: {queue: 9 packets..1MB}}"), "both in packets"},
      {with_event("{count: 40, when: {printed: 'line {{index}}', by: db}, link: any, set: {down: true}}"),
       "could combine in too many ways"},
  };
  for (const auto& [text, cause] : cases) {
    EXPECT_THAT(Folder().error(text), HasSubstr(cause)) << text;
  }
}

TEST(Waiting, ALongChainIsNoCycle) {
  EXPECT_EQ(Folder().error(with_guests("a: {<<: *g, count: 20000, after: 'a{{(index + 1) % count}}', "
                                       "members: {a19999: {after: []}}}")),
            "");
}

TEST(Waiting, RangesInASetAreDrawnForEachOccurrence) {
  const Scenario scenario = Folder().load(with_event(R"(
    {at: 1s, count: 200, guest: db, set: {disk: {fsync: 500us..50ms, errors: 0..0.1%, iops: 7..9}, cpu: {speed: 0.5..2},
                                          access: {bandwidth: 1Kbps..1Gbps, queue: 2 packets..4 packets}}},
    {at: 1s, count: 200, every: 1ms, link: [a, b], set: {latency: 1ms..2ms}})"));
  std::set<Duration> syncs;
  std::set<int64_t> iops;
  for (const SettingsChange& change : scenario.changes) {
    const GuestSettings& values = change.values;
    syncs.insert(values.disk.fsync);
    iops.insert(values.disk.iops);
    EXPECT_LE(values.disk.errors, 0.001);
    EXPECT_TRUE(values.speed_thousandths >= 500 && values.speed_thousandths <= 2000);
    EXPECT_TRUE(values.uplink.queue.in_packets && values.uplink.bandwidth.bits_per_second <= 1'000'000'000);
  }
  EXPECT_EQ(syncs.size(), 200);
  EXPECT_TRUE(*syncs.begin() >= 500us && *syncs.begin() < 3ms && *syncs.rbegin() > 47ms && *syncs.rbegin() <= 50ms);
  EXPECT_THAT(iops, ElementsAre(7, 8, 9));
  std::set<Duration> latencies;
  for (const LinkChange& change : scenario.network.changes) {
    latencies.insert(scenario.network.specs[change.spec].latency);
  }
  EXPECT_TRUE(latencies.size() > 190 && *latencies.begin() >= 1ms && *latencies.rbegin() <= 2ms);
}

TEST(Waiting, ACueFallsAfterItsLastSignOrItsFirstLineWhicheverNewsComesFirst) {
  const Scenario scenario =
      Folder().load(with_event("{when: {started: db}, kill: db0}, {when: {printed: x, by: db}, kill: db1}"));
  std::vector<events::Sighting> news(3);
  events::Decisions decisions(scenario, [&](events::Topic topic) { return news.at(topic); });
  const auto hear = [&](events::Topic topic, Duration at) {
    news[topic] = std::max(news[topic], events::Sighting::for_sign(kStart + at));
    return decisions.refresh();
  };
  EXPECT_THAT(hear(1, 5s), ElementsAre());
  EXPECT_THAT(hear(0, 4s), ElementsAre(0));
  EXPECT_EQ(decisions.instant_of_cue(0), kStart + 5100ms);
  EXPECT_EQ(decisions.instant_of_cue(1), kNever);
  EXPECT_THAT(hear(2, 7s), ElementsAre(1));
  EXPECT_THAT(hear(2, 6990ms), ElementsAre(1));
  EXPECT_THAT(hear(2, 7010ms), ElementsAre());
  EXPECT_EQ(decisions.instant_of_cue(1), kStart + 7090ms);
}

}  // namespace
}  // namespace simclock::scenario
