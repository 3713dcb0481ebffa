#include "unit/scenario/folder.h"

namespace simclock::scenario {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;

struct Case {
  std::string text;  // It follows a first line that gives the duration.
  int line;
  const char* cause;
};

std::string aliases_that_multiply() {
  std::string text = "x-0: &a0 [" + std::string(100'000, 'x') + "]\nx-all: [";
  for (int level = 1; level < 20; ++level) {
    const std::string below = "*a" + std::to_string(level - 1);
    text.append("&a" + std::to_string(level))
        .append(" [" + below)
        .append(", " + below)
        .append(", " + below)
        .append("], ");
  }
  return text + "]";
}

TEST(BadInput, IsNamedByFileLineAndCause) {
  const std::string two =
      "network: {routers: [a, b], links: [{between: [a, b]}]}\nguests: {g: {count: 2, at: a, run: sleep 1}}\n";
  const std::vector<Case> cases = {
      {"gests: {}", 2, "unknown key 'gests'; did you mean 'guests'?"},
      {"guests:\n  g:\n    run: sleep 1\n    expcet: any", 5,
       "guests.g.expcet: unknown key 'expcet'; did you mean 'expect'?"},
      {kOneGuest + "network:\n  link: {lantency: 1ms}", 4, "did you mean 'latency'?"},
      {kOneGuest + "network:\n  link: {latency: 5}", 4, "network.link.latency: '5' is not a span of time"},
      {kOneGuest + "network:\n  link: {bandwidth: 10GB}", 4, "'10GB' is not a bandwidth"},
      {kOneGuest + "network:\n  link: {queue: 100}", 4, "write '100 packets' or '100B'"},
      {kOneGuest + "network:\n  link: {loss: 150%}", 4, "not a probability"},
      {kOneGuest + "window: 1s", 3, "limit of 50 ms"},
      {kOneGuest + "trace: ful", 3, "did you mean 'full'?"},
      {kOneGuest + "epoch: 2030-02-30", 3, "is not a date"},
      {kOneGuest + "duration: 1s", 3, "duplicate key 'duration'; it is also on line 1"},
      {kOneGuest + "network: {routers: [a, a]}", 3, "duplicate name"},
      {kOneGuest + "network: {routers: [a, b]}", 2, "'at' is missing"},
      {kOneGuest + "network: {routers: [a], links: [{between: [a, a]}]}", 3, "to itself"},
      {kOneGuest + "network: {fabrics: {f: {fat_tree: 5}}}", 3, "must be even"},
      {kOneGuest + "network: {fabrics: {f: {fat_tree: 100000}}}", 3, "more routers than the limit"},
      {kOneGuest + "network: {fabrics: {f: {leaf_spine: {leaves: 9000, spines: 9000}}}}", 3,
       "more links than the limit"},
      {kOneGuest + "network: {fabrics: {f: {fat_tree: 4, file: x.gml}}}", 3, "cannot be combined"},
      {kOneGuest + "network: {fabrics: {f: {file: x.gml}}}", 3, "x.gml: No such file"},
      {"network: {routers: [east]}\nguests:\n  g:\n    at: eats\n    run: sleep 1", 5,
       "unknown router 'eats'; did you mean 'east'?"},
      {"network: {routers: [a, b]}\nguests:\n  g: {at: a, run: sleep 1}\n  h: {at: b, run: sleep 1}", 5,
       "no route between g (at a) and h (at b)"},
      {"guests: {}", 2, "there are no guests"},
      {"guests: [a]", 2, "found a list"},
      {"guests: {g: {count: 1}}", 2, "'run' is missing"},
      {"guests: {g: {run: no-such-program}}", 2, "unknown program 'no-such-program'"},
      {"guests: {g: {run: ./absent}}", 2, "unknown program './absent'"},
      {"guests: {g: {run: /etc/passwd}}", 2, "not executable"},
      {"guests: {g: {run: echo 'a}}", 2, "not closed"},
      {"guests: {g: {run: ''}}", 2, "the command is empty"},
      {"guests: {g: {run: 'echo {{indx}}'}}", 2, "did you mean 'index'?"},
      {"guests: {g: {run: echo {{index}}}}", 2, "try quotes"},
      {"guests: {g: {run: sleep 1, start: 2s, stop: 1s}}", 2, "stopped before it starts"},
      {"guests: {g: {run: sleep 1, expect: fine}}", 2, "none of: running"},
      {"guests: {g: {run: sleep 1, sysctl: {a: 1}}}", 2, "only for guests of kind: vm"},
      {"guests: {g: {run: sleep 1, files: {../up: /etc/passwd}}}", 2, "inside the guest's working folder"},
      {"guests: {g: {run: sleep 1, files: {a: absent}}}", 2, "absent: No such file"},
      {"guests: {g: {run: sleep 1, count: 1e9}}", 2, "from 0 to 100000"},
      {"guests: {a/b: {run: sleep 1}}", 2, "its host name"},
      {"guests:\n  db: {count: 2, run: sleep 1}\n  db1: {run: sleep 1}", 4, "'db' already makes a guest called 'db1'"},
      {"guests:\n\tg: {run: sleep 1}", 3, "not tabs"},
      {kOneGuest + "# \xb5s", 3, "not UTF-8"},
      {kOneGuest + "---\nseed: 2", 4, "second YAML document"},
      {aliases_that_multiply(), 3, "too large"},
      {"x-deep: " + std::string(500, '['), 2, "too deeply nested"},
      {two + "events: [{at: 1s, kill: g7}]", 4, "unknown guest or group 'g7'"},
      {two + "events: [{kill: g0}]", 4, "'at' is missing"},
      {two + "events: [{at: 1s, start: g0}]", 4, "has not been killed"},
      {two + "events: [{at: 1s, kill: g0, pause: g1}]", 4, "cannot be combined"},
      {two + "events: [{at: 1s, partition: [g1, [g0, g1]]}]", 4, "g1 is on two sides"},
      {two + "events: [{at: 1s, link: [a, a], set: {down: true}}]", 4, "no link between"},
      {two + "events: [{at: 1s, link: [a, b]}]", 4, "'set' is missing"},
  };
  const Folder folder;
  for (const Case& bad : cases) {
    EXPECT_THAT(folder.error(kHeader + bad.text),
                AllOf(HasSubstr("/s.yaml:" + std::to_string(bad.line) + ": "), HasSubstr(bad.cause)));
  }
  EXPECT_THAT(folder.error("# nothing\n"), HasSubstr("s.yaml:1: the file is empty"));
  EXPECT_THAT(folder.error(kOneGuest), HasSubstr("'duration' is missing"));
}

TEST(BadInput, ScriptsThatCannotStartAreRefused) {
  const Folder folder;
  const auto error = [&](const std::string& script) {
    folder.write("script", script, true);
    return folder.error(kHeader + "guests: {g: {run: ./script}}");
  };
  EXPECT_THAT(error("#!/bin/sh\r\ntrue\r\n"), HasSubstr("Windows line endings"));
  EXPECT_THAT(error("#!/no/such/shell\n"), HasSubstr("needs the interpreter '/no/such/shell'"));
  EXPECT_THAT(error("true\n"), HasSubstr("nor a script that starts with #!"));
  EXPECT_EQ(error("#! /usr/bin/env sh\n"), "");
}

TEST(BadInput, AKubernetesManifestIsNamedForWhatItIs) {
  for (const std::string manifest :
       {"apiVersion: apps/v1\nkind: Deployment\nspec: {}\n",
        "---\nkind: Service\r\napiVersion: v1\r\n---\napiVersion: v1\nkind: Pod\n",
        "{{- if .Values.on }}\napiVersion: v1\nkind: Pod\n{{- end }}\n", R"({"apiVersion": "v1", "kind": "Pod"})"}) {
    EXPECT_THAT(Folder().error(manifest), testing::HasSubstr("this is a Kubernetes manifest"));
  }
  const std::string holder = R"(guests: {g: {run: sleep 1, env: {POD: '{"apiVersion": "v1", "kind": "Pod"}'}}})";
  EXPECT_EQ(Folder().load(kHeader + holder).guests.size(), 1);
}

}  // namespace
}  // namespace simclock::scenario
