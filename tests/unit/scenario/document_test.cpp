#include <boost/algorithm/string/replace.hpp>

#include "base/serialize.h"
#include "scenario/cluster_file.h"
#include "scenario/document/scope.h"
#include "unit/scenario/folder.h"
#include "unit/scenario/meaning.h"

namespace simclock::scenario {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

const std::string kClean = R"(duration: 30s
network:
  routers: [a, b]
  links:
    - {between: [a, b], latency: 100us, bandwidth: 10Gbps}
guests:
  left: {at: a, run: sleep 1, env: {LANG: C}}
  right: {at: b, run: sleep 1, env: {LANG: C}}
)";

TEST(Document, ReadsAllOfJson) {
  const Folder folder;
  const std::string long_name(2000, 'K');
  const auto with_guest = [](const std::string& keys) {
    return "{\n\t\"duration\"\n\t: \"1s\",\n\t\"guests\": {\"g\": {\"count\": 1\n,\n" + keys + "}}}";
  };
  const Process process = folder
                              .load(with_guest(R"("run": ["echo", "\ud83d\ude00\/", 1.10, "a)"
                                               "\u2028\x7f"
                                               R"( b"], "env": {")" +
                                               long_name + "\": true}"))
                              .guests.at(0)
                              .processes.at(0);
  EXPECT_THAT(process.arguments, ElementsAre("echo", "\U0001f600/", "1.10", "a\u2028\x7f b"));
  EXPECT_THAT(process.environment, testing::Contains(long_name + "=true"));
  EXPECT_THAT(folder.error(with_guest(R"("count": 2)")),
              HasSubstr("s.yaml:6: duplicate key 'count'; it is also on line 4"));
  EXPECT_THAT(folder.error(with_guest(R"("run": "a\u0000")")), HasSubstr("NUL"));
  EXPECT_THAT(folder.error(std::string(9999, '[') + std::string(9999, ']')), HasSubstr("too deeply nested"));
}

TEST(Document, ReadsFilesAsPeopleSaveThem) {
  const Folder folder;
  std::string utf16 = "\xff\xfe";
  for (const char character : kClean) {
    utf16 += {character, '\0'};
  }
  const std::string merged = R"(%YAML 1.1
---
defaults: &guest {run: sleep 1, at: b}
x-more:
  env: &env {env: {LANG: C}}
duration: "30 s"
network:
  routers: [a, b]
  links: [{between: [a, b], latency: 100µs, bandwidth: 10 Gbit/s}]
guests:
  left: {at: a, <<: [*guest, *env]}
  right:
    <<: *guest
    <<: *env
events:
...
)";
  for (const std::string& text :
       {"\xef\xbb\xbf" + kClean, boost::replace_all_copy(kClean, "\n", "\r\n"), utf16, merged, kClean + "---\n"}) {
    EXPECT_EQ(meaning_of(folder.load(text)), meaning_of(folder.load(kClean))) << text;
  }
}

TEST(Document, AWordInBracketsMayStartWithAColonOrQuestionMark) {
  const Process process =
      Folder()
          .load(kHeader + R"(guests: {g: {env: {PORT: :80, "A" :1}, run: [echo, :8080,::1, ?x, # a note
        :y, "a, :b", "\u00e9", c :d]}})")
          .guests.at(0)
          .processes.at(0);
  EXPECT_THAT(process.arguments, ElementsAre("echo", ":8080", "::1", "?x", ":y", "a, :b", "é", "c :d"));
  EXPECT_THAT(process.environment, testing::IsSupersetOf({"PORT=:80", "A=1"}));
  const auto words = [](const std::string& list) { return kHeader + "guests: {g: {run: [echo, " + list + "]}}"; };
  EXPECT_THAT(Folder().load(words(R"("\uFDD0, :a")")).guests[0].processes[0].arguments,
              ElementsAre("echo", "\ufdd0, :a"));
  for (const char* needs_quotes : {"*.log", "@file", "%s", "host:"}) {
    EXPECT_THAT(Folder().error(words(needs_quotes)), HasSubstr("quotes")) << needs_quotes;
  }
}

TEST(Document, ATagIsHonouredOrRefused) {
  const auto with_value = [](const std::string& value) {
    return kHeader + "guests:\n  g:\n    run: env\n    env:\n      A: " + value + "\n";
  };
  for (const char* value :
       {"!ENV X", "!!binary aGk=", "! false", "!include [a]", "!!set {a}", "!!null x", "!reset a"}) {
    EXPECT_THAT(Folder().error(with_value(value)), HasSubstr("s.yaml:6: the YAML tag !")) << value;
  }
  EXPECT_THAT(Folder().load(with_value("!!str null")).guests[0].processes[0].environment, testing::Contains("A=null"));
  EXPECT_EQ(Folder().load(kHeader + "guests: !!map {g: {count: !!null , run: !!python/tuple [env]}}").guests[0].name,
            "g");
}

TEST(Document, OverridesReplaceWhatTheFileSays) {
  const Scenario scenario = Folder().load(
      kClean, {.seed = 9,
               .duration = 2s,
               .window = 1ms,
               .assignments = {"guests.left.count=3", "network.links[0].latency=7ms", "guests.right.run=echo a: b #c",
                               "guests.right.access={latency: 3us}", "trace=off"}});
  EXPECT_EQ(std::tuple(scenario.seed, scenario.duration, scenario.window, scenario.trace),
            std::tuple(9, 2s, 1ms, TraceLevel::kOff));
  EXPECT_EQ(scenario.guests.size(), 4U);
  EXPECT_EQ(links_between(scenario, "a", "b").at(0).latency, 7ms);
  EXPECT_THAT(guest_named(scenario, "right").processes[0].arguments, ElementsAre("echo", "a:", "b", "#c"));
  EXPECT_EQ(guest_named(scenario, "right").access.latency, 3us);
}

TEST(Document, ABadOverrideIsBlamedOnItsFlag) {
  const auto error = [](const std::string& assignment) {
    return Folder().error(kClean + "vars: {rate: 1}", {.assignments = {assignment}});
  };
  EXPECT_EQ(error("guests.left.cuont=3"),
            "--set guests.left.cuont=3: guests.left.cuont: unknown key 'cuont'; did you mean 'count'?");
  EXPECT_THAT(error("vars.rat=2"), HasSubstr("did you mean 'rate'?"));
  EXPECT_THAT(error("network.links.1.loss=1%"), HasSubstr("not a position in a list of 1"));
  EXPECT_THAT(error("duration"), HasSubstr("KEY=VALUE"));
}

TEST(Document, VariablesWorkInAnyValue) {
  const Scenario scenario = Folder().load(R"(
vars: {n: 2, twice: "{{n * 2}}", delay: 3ms}
duration: "{{twice}}s"
epoch: 2001-09-09T03:46:40+02:00
guests:
  g:
    count: {{twice}}
    start: "{{delay}}"
    host: "{{index % n}}"
    run: echo {{seed}}
)",
                                          {.seed = 7, .assignments = {"vars.n=3"}});
  EXPECT_EQ(scenario.duration, 6s);
  EXPECT_EQ(scenario.epoch_seconds, 1'000'000'000);
  ASSERT_EQ(scenario.guests.size(), 6U);
  EXPECT_EQ(scenario.guests[4].host, 1U);
  EXPECT_EQ(scenario.guests[4].processes[0].start, kStart + 3ms);
  EXPECT_THAT(scenario.guests[4].processes[0].arguments, ElementsAre("echo", "7"));
}

TEST(Templates, DoIntegerArithmetic) {
  Scope outer;
  outer.define("cache-node.count", "7");
  const Scope scope(&outer, 0, 5);
  EXPECT_EQ(scope.expand("{{1 + 2 * 3}} {{(1 + 2) * 3}} {{10 - 3 - 2}} {{7 / 2}} {{-7 / 2}}"), "7 9 5 3 -4");
  EXPECT_EQ(scope.expand("{{(index - 1) % count}} {{count-1}} {{cache-node.count-count}}"), "4 4 2");
  EXPECT_EQ(scope.expand(R"({"a":{"b":{{{count}}}}} {{'{{'}}x}})"), R"({"a":{"b":{5}}} {{x}})");
  for (const char* text :
       {"{{1 / index}}", "{{1 +}}", "{{(1}}", "{{1 2}}", "{{}}", "{{index", "{{9223372036854775807 + 1}}"}) {
    EXPECT_THROW(std::ignore = scope.expand(text), InputError) << text;
  }
}

TEST(ClusterFile, ListsHostsAndAKeyBesideIt) {
  const Folder folder;
  folder.write("cluster.key", "secret");
  const auto load = [&](const std::string& text) {
    folder.write("cluster.yaml", text);
    return load_cluster_file(folder.path / "cluster.yaml");
  };
  const ClusterFile cluster = load("key_file: cluster.key\nhosts: [rack1-a:7400, '[::1]:7401']");
  EXPECT_EQ(cluster.key_file, folder.path / "cluster.key");
  EXPECT_THAT(cluster.hosts, ElementsAre(HostAddress{"rack1-a", 7400}, HostAddress{"::1", 7401}));
  const ClusterFile racked = load("key_file: cluster.key\ncopies: 3\nhosts: [{address: a1:7400, rack: a}, c1:7400]");
  EXPECT_THAT(racked.hosts, ElementsAre(HostAddress{"a1", 7400}, HostAddress{"c1", 7400}));
  EXPECT_THAT(racked.racks, ElementsAre("a", ""));
  EXPECT_EQ(racked.copies, 3U);
  for (const char* hosts : {"[{rack: a}]", "[{address: a:1, row: 1}]", "[a:1]\ncopies: 1", "[a:1]\ncopies: 4", "[]",
                            "[a]", "[a:1, a:1]", "[a:70000]", "[a:0]"}) {
    EXPECT_THROW(load(std::string("key_file: cluster.key\nhosts: ") + hosts), InputError) << hosts;
  }
  const auto rack_of = [&](const std::string& name) {
    return load("key_file: cluster.key\nhosts: [{address: a:1, rack: \"" + name + "\"}]").racks.at(0);
  };
  for (const char* name :
       {"row 1/A-2", "Z\u00fcrich", "\u673a\u67b6", "\u673a\u67b6\uff11", "row 1 \u2013 A", "a  b"}) {
    EXPECT_EQ(rack_of(name), name);
  }
  for (const char* name : {"a ", " a", "a\\t", "\u00a0", "\u200b", "Zu\u0308rich"}) {
    EXPECT_THAT([&] { rack_of(name); }, testing::ThrowsMessage<InputError>(testing::HasSubstr("cannot name a rack")))
        << name;
  }
  EXPECT_THROW(load("key_file: absent.key\nhosts: [a:1]"), InputError);
}

}  // namespace
}  // namespace simclock::scenario
