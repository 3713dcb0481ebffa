// A scenario or a flag means what it says, or is refused with the cause.

#include <fmt/format.h>

#include <set>

#include "events/timeline.h"
#include "unit/scenario/folder.h"

namespace simclock::scenario {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::Pair;

const std::string kAnchors = kHeader + R"(
vars: {used: 1, through: 2, chained: "{{through}}", idle: 3, shared: &shared 7ms}
x-wan: &wan {latency: 5ms, loss: 1%}
x-spare: {latency: 1ms}
slow: &slow 9ms
network:
  &key routers: [a, b, c, d]
  links:
    - {between: [a, b], <<: *wan, loss: 2%}
    - {between: [b, c], latency: &near 1ms, jitter: *shared}
    - {between: [c, d], latency: *near, jitter: *slow}
guests: {g: {at: a, run: "sleep {{used + chained}}", env: {E: x}}}
)";

LinkSpec link_after(const std::string& assignment, const std::string& from, const std::string& to) {
  return links_between(Folder().load(kAnchors, {.assignments = {assignment}}), from, to).at(0);
}

TEST(Flags, ReachTheAliasesOfWhatTheyChange) {
  EXPECT_EQ(link_after("x-wan.latency=50ms", "a", "b").latency, 50ms);
  EXPECT_EQ(link_after("x-wan.jitter=3ms", "a", "b").jitter, 3ms);
  EXPECT_EQ(link_after("x-wan={latency: 4ms}", "a", "b").latency, 4ms);
  EXPECT_EQ(link_after("slow=2ms", "c", "d").jitter, 2ms);
  EXPECT_EQ(link_after("vars.shared=2ms", "b", "c").jitter, 2ms);
  EXPECT_EQ(link_after("network.links[1].latency=8ms", "c", "d").latency, 8ms);
}

TEST(Flags, ChangeOnlyTheAliasThatTheyName) {
  EXPECT_EQ(link_after("network.links.2.latency=8ms", "c", "d").latency, 8ms);
  EXPECT_EQ(link_after("network.links.2.latency=8ms", "b", "c").latency, 1ms);
}

TEST(Flags, ThatWouldChangeNothingAreRefused) {
  for (const char* idle : {"x-spare.latency=2ms", "x-wan.loss=5%", "x-new=1", "vars.idle=4"}) {
    EXPECT_THAT(Folder().error(kAnchors, {.assignments = {idle}}), HasSubstr("nothing in the scenario uses")) << idle;
  }
  for (const char* used : {"vars.used=4", "vars.through=4", "guests.g.env.E=", "network.links.0.loss=null"}) {
    EXPECT_EQ(Folder().error(kAnchors, {.assignments = {used, used}}), "") << used;
  }
  EXPECT_THAT(Folder().error(kAnchors, {.assignments = {"network.links.0.latency="}}), HasSubstr("links[0].latency"));
  EXPECT_THAT(Folder().error(kAnchors, {.seed = 2, .assignments = {"seed=3"}}), HasSubstr("--seed"));
  EXPECT_THAT(Folder().error(kAnchors, {.duration = 2s, .assignments = {"duration=3s"}}), HasSubstr("--duration"));
  const std::string shadow = R"(
general: {stop_time: 2s}
network: {graph: {type: 1_gbit_switch}}
hosts: {node: {network_node_id: 0, processes: [{path: /bin/true}]}})";
  EXPECT_THAT(Folder().error(shadow, {.seed = 2, .assignments = {"general.seed=3"}}), HasSubstr("--seed"));
}

TEST(Flags, ForAKeyThatEveryMemberOverridesAreRefused) {
  const std::string scenario = kHeader + R"(
vars: {nap: 1, size: 2}
guests:
  db:
    count: 2
    run: &nap sleep 1
    env: {A: "{{nap}}", B: b}
    cpu: free
    members:
      db0: {run: sleep 2, env: {A: x, B: y}, cpu: {cores: 2, model: free}, access: {loss: 1%}, user: root}
      db1: {run: sleep 3, env: {A: z}, cpu: default, access: {loss: 2%}}
  lone: {run: sleep 1, members: {lone: {run: sleep 2}}}
  half: {run: *nap, cpu: free, members: {half: {cpu: {cores: 2}}}}
  varied: {count: "{{size - 1}}", run: sleep 1, members: {varied0: {run: sleep 2}}}
)";
  for (const char* idle : {"guests.db.env.A=1", "vars.nap=2", "guests.db.cpu=measured", "guests.db.access.loss=5%",
                           "guests.db.access={loss: 5%}", "guests.lone.run=sleep 9"}) {
    EXPECT_THAT(Folder().error(scenario, {.assignments = {idle}}), HasSubstr("nothing in the scenario uses")) << idle;
  }
  for (const char* used : {"guests.db.env.B=1", "guests.db.env.C=1", "guests.db.user=guest", "guests.db.run=sleep 9",
                           "guests.db.cpu={cores: 3}", "guests.db.access={loss: 5%, latency: 1ms}", "guests.db.count=3",
                           "guests.db.members.db0.env.A=1", "guests.half.cpu=default", "guests.varied.run=sleep 9"}) {
    EXPECT_EQ(Folder().error(scenario, {.assignments = {used}}), "") << used;
  }
}

TEST(Flags, ForADefaultThatEveryLinkOverridesAreRefused) {
  const std::string scenario = kHeader + R"(
network:
  routers: [a]
  fabrics: {f: {fat_tree: 2, link: {latency: 1us, jitter: 1us, queue: 1MB}}}
  links: [{between: [a, f], latency: 5ms, loss: 1%, queue: 1MB}]
guests: {g: {at: a, run: sleep 1}}
)";
  EXPECT_THAT(Folder().error(scenario, {.assignments = {"network.link.latency=9ms"}}),
              HasSubstr("nothing in the scenario uses"));
  for (const char* used : {"network.link.loss=2%", "network.link.jitter=1ms", "network.link.queue=2MB"}) {
    EXPECT_EQ(Folder().error(scenario, {.assignments = {used}}), "") << used;
  }
}

TEST(Flags, ForASettingThatAGraphGivesEveryLinkAreRefused) {
  const Folder folder;
  folder.write("net.gml", R"(graph [ node [ id 0 ] node [ id 1 ] node [ id 2 ]
    edge [ source 0 target 1 bandwidth "1Gbps" latency "5ms" loss "1%" ]
    edge [ source 1 target 2 bandwidth "1Gbps" dist 100 ] ])");
  const std::string scenario =
      kHeader + "network: {fabrics: {isp: {file: net.gml}}}\nguests: {g: {at: isp.0, run: sleep 1}}\n";
  for (const char* idle :
       {"network.link.latency=9ms", "network.link.bandwidth=1Mbps", "network.fabrics.isp.link.bandwidth=1Mbps"}) {
    EXPECT_THAT(folder.error(scenario, {.assignments = {idle}}), HasSubstr("nothing in the scenario uses")) << idle;
    EXPECT_EQ(folder.error(scenario, {.assignments = {idle, "network.fabrics.isp.file=net.gml"}}), "") << idle;
  }
  for (const char* used : {"network.link.loss=2%", "network.link.queue=2MB", "network.fabrics.isp.link.latency=9ms",
                           "network.fabrics.isp.link.loss=2%", "network.fabrics.isp.link.queue=2MB"}) {
    EXPECT_EQ(folder.error(scenario, {.assignments = {used}}), "") << used;
  }
}

TEST(Flags, ForAnIgnoredKeyOfShadowsAreRefused) {
  const std::string config = R"(
general: {stop_time: 2s, log_level: info}
network: {graph: {type: 1_gbit_switch}}
hosts: {a: {network_node_id: 0, processes: [{path: /bin/true}]}}
)";
  for (const char* idle : {"general.log_level=debug", "experimental.runahead=1ms",
                           "host_option_defaults.log_level=info", "hosts.a.host_options.log_level=info"}) {
    EXPECT_THAT(Folder().error(config, {.assignments = {idle}}), HasSubstr("nothing in the scenario uses")) << idle;
  }
  for (const char* used : {"general.stop_time=1s", "host_option_defaults.pcap_enabled=true"}) {
    EXPECT_EQ(Folder().error(config, {.assignments = {used}}), "") << used;
  }
}

TEST(Names, OfBothAGroupAndAGuestAreRefusedWhereTheyAreUsed) {
  const std::string guests = kHeader + "guests: {s1: {count: 2, run: sleep 1}, s10: {count: 2, run: sleep 1}}\n";
  EXPECT_EQ(Folder().error(guests + "events: [{at: 1s, kill: [s1, s11, s100]}]"), "");
  EXPECT_THAT(Folder().error(guests + "events: [{at: 1s, kill: s10}]"), HasSubstr("both a group and a guest"));
  EXPECT_THAT(Folder().error(guests + "metrics: {m: {from: s10, match: (1)}}"), HasSubstr("both a group and a guest"));
}

const std::string kThree = kHeader + "guests: {db: {count: 3, run: sleep 1}}\n";

TEST(Partitions, CutOffWhomTheyDrawOnWhicheverSide) {
  const std::vector<std::pair<std::string, std::vector<size_t>>> cases = {{"[db, {any: db}]", {2, 1}},
                                                                          {"[{any: db}, db]", {1, 2}},
                                                                          {"[db0, {any: db}]", {1, 1}},
                                                                          {"[{any: db}, {any: db, count: 2}]", {1, 2}},
                                                                          {"[{any: db}, db, {any: db}]", {1, 1, 1}}};
  for (const auto& [written, sizes] : cases) {
    for (uint64_t seed = 0; seed < 20; ++seed) {
      const Scenario scenario =
          Folder().load(fmt::format("{}events: [{{at: 1s, partition: {}}}]", kThree, written), {.seed = seed});
      std::vector<size_t> found;
      std::set<GuestId> placed;
      for (const std::vector<GuestId>& side : scenario.network.partitions.at(0).sides) {
        found.push_back(side.size());
        EXPECT_TRUE(std::ranges::all_of(side, [&](GuestId guest) { return placed.insert(guest).second; }));
      }
      EXPECT_EQ(found, sizes) << written;
    }
  }
  EXPECT_THAT(Folder().error(kThree + "events: [{at: 1s, partition: [db, {any: db, count: 3}]}]"), HasSubstr("empty"));
  EXPECT_THAT(Folder().error(kThree + "events: [{at: 1s, partition: [{any: db}, db, db]}]"), HasSubstr("two sides"));
}

TEST(Holds, ThatWereCutShortEndNoLaterOne) {
  using Kind = GuestEvent::Kind;
  for (const auto& [fault, cure, hold, release] :
       {std::tuple{"kill", "start", Kind::kKill, Kind::kStart}, {"pause", "resume", Kind::kPause, Kind::kResume}}) {
    for (const char* whom : {"db0", "{last_printed: x, among: db}"}) {
      const Scenario scenario = Folder().load(
          kThree +
          fmt::format("events: [{{at: 1s, {0}: {2}, for: 3s}}, {{at: 2s, {1}: db0}}, {{at: 3s, {0}: db0, for: 5s}}]",
                      fault, cure, whom));
      const events::Decisions decisions(scenario, [](PickId) { return events::Sighting::for_pick(0, kStart); });
      std::vector<std::pair<Duration, Kind>> happened;
      for (const GuestEvent& event : events::events_that_happen(scenario, 0, decisions, kNever)) {
        happened.emplace_back(event.at - kStart, event.kind);
      }
      EXPECT_THAT(happened, ElementsAre(Pair(1s, hold), Pair(2s, release), Pair(3s, hold), Pair(8s, release))) << whom;
    }
  }
}

TEST(Members, MergeTheShortFormOfCpu) {
  for (const auto& [group, member] : {std::pair{"{cores: 4}", "free"}, {"free", "{cores: 4}"}}) {
    const Scenario scenario = Folder().load(
        kHeader + fmt::format("guests: {{db: {{count: 2, run: sleep 1, cpu: {}, members: {{db1: {{cpu: {}}}}}}}}}",
                              group, member));
    EXPECT_EQ(scenario.guests[1].cpu.model, Cpu::Model::kFree);
    EXPECT_EQ(scenario.guests[1].cpu.cores, 4);
  }
}

const std::string kImported = kHeader + "network: {fabrics: {f: {file: graph}}}\n" + kOneGuest;

TEST(GraphMl, RefusesAnEdgeToANodeThatIsNotDeclared) {
  const Folder folder;
  folder.write("graph",
               R"(<graphml><graph><edge source="a" target="B"/><node id="a"/><node id="b"/></graph></graphml>)");
  EXPECT_THAT(folder.error(kImported), HasSubstr("line 1: this edge names the node 'B'"));
}

std::vector<std::pair<Duration, uint64_t>> megabits_at_second_link(const std::string& flows,
                                                                   const std::string& events = "[]") {
  const Scenario scenario = Folder().load(kHeader + R"(
guests: {g: {at: a, run: sleep 1}}
network:
  routers: [a, b, c, side]
  links: [{between: [a, b], bandwidth: 1Gbps}, {between: [b, c]}, {between: [b, side]}]
  background: )" + flows + "\nevents: " + events);
  std::vector<std::pair<Duration, uint64_t>> rates;
  for (const BackgroundLoad& load : scenario.network.background) {
    if (load.port == 2) {
      rates.emplace_back(load.from - kStart, load.rate.bits_per_second / 1'000'000);
    }
  }
  return rates;
}

TEST(BackgroundTraffic, PassesALinkNoFasterThanItLetsAllOfItThrough) {
  EXPECT_THAT(megabits_at_second_link("[{count: 2, between: [a, c], rate: 1Gbps}]"), ElementsAre(Pair(0s, 1000)));
  EXPECT_THAT(megabits_at_second_link(
                  "[{between: [a, c], rate: 1Gbps}, {between: [a, side], rate: 3Gbps, start: 2s, stop: 3s}]"),
              ElementsAre(Pair(0s, 1000), Pair(2s + 1us, 250), Pair(3s + 1us, 1000)));
  EXPECT_THAT(
      megabits_at_second_link("[{between: [a, c], rate: 800Mbps}]", R"([
                {at: 1s, link: [a, b], set: {bandwidth: 100Mbps}, for: 1s},
                {at: 3s, link: [a, b], set: {loss: 50%}}, {at: 4s, link: [a, b], set: {down: true}}])"),
      ElementsAre(Pair(0s, 800), Pair(1s + 1us, 100), Pair(2s + 1us, 800), Pair(3s + 1us, 400), Pair(4s + 1us, 0)));
}

TEST(BackgroundTraffic, IsDividedEvenlyAmongTheShortestPaths) {
  const Scenario scenario = Folder().load(kHeader + R"(
guests: {g: {run: sleep 1, at: a}}
network:
  routers: [a, narrow, wide, b]
  links: [{between: [a, narrow]}, {between: [narrow, b]}, {between: [a, wide]}, {between: [wide, b], paths: 3}]
  background: [{between: [a, b], rate: 400Mbps, one_way: true}]
)");
  std::vector<uint64_t> megabits;
  for (const BackgroundLoad& load : scenario.network.background) {
    megabits.push_back(load.rate.bits_per_second / 1'000'000);
  }
  EXPECT_THAT(megabits, ElementsAre(100, 100, 300, 100, 100, 100));
}

TEST(Queues, ThatCouldOutlastTheClockAreRefused) {
  const std::string slowed = "events: [{at: 1s, guest: g, set: {access: {upload: 1bps}}}]";
  EXPECT_EQ(Folder().error(kHeader + kOneGuest + slowed), "");
  EXPECT_THAT(Folder().error(kHeader + "guests: {g: {run: sleep 1, access: {queue: 1GB}}}\n" + slowed),
              HasSubstr("longer than the limit of 60 years"));
}

template <class Write>
std::string repeated(int count, Write write) {
  std::string text;
  for (int index = 0; index < count; ++index) {
    text += write(index);
  }
  return text;
}

TEST(SmallFiles, ThatMultiplyAreRefused) {
  const auto times = [](int count, const char* format) {
    return repeated(count, [&](int index) { return fmt::format(fmt::runtime(format), index); });
  };
  const std::string megabyte = "vars:\n  k: " + std::string(1000, 'x') + "\n  m: '" + times(1000, "{{{{k}}}}") + "'\n";
  const Folder folder;
  const std::vector<std::string> texts = {
      megabyte + times(20'000, "  w{}: '{{{{m}}}}'\n") + kOneGuest,
      megabyte + "guests: {g: {env: {" + times(100, "E{}: '{{{{m}}}}', ") + "}, run: [" + times(1000, "[echo], ") +
          "]}}",
      kOneGuest + "x-e: &e {at: 1ms, every: 1ms, count: 10000, guest: g, set: {cpu: {speed: 2}}}\nevents: [" +
          times(1000, "*e, ") + "]",
      "guests: {g: {count: 50000, run: sleep 1, kind: vm, sysctl: {" +
          repeated(200, [](int index) { return fmt::format("{:k>900}: 1, ", index); }) + "}}}",
  };
  for (const std::string& text : texts) {
    EXPECT_THAT(folder.error(kHeader + text), HasSubstr("grows past the limit of 2 GB"));
  }
  for (const std::string& graph :
       {"<graphml><graph>" + times(20'000, "<node id='{0}'><data key='k{0}'>1</data></node>") + "</graph></graphml>",
        "graph [" + times(20'000, "node [id {0} k{0} 1] ") + "]"}) {
    folder.write("graph", graph);
    EXPECT_THAT(folder.error(kImported), HasSubstr("grows past the limit of 2 GB"));
  }
}

}  // namespace
}  // namespace simclock::scenario
