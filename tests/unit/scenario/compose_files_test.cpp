// How Compose files are put together. The expected values are what `docker compose config` prints.

#include "base/serialize.h"
#include "unit/scenario/compose_folder.h"
#include "unit/scenario/meaning.h"

namespace simclock::scenario {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Pair;
using Values = std::map<std::string, std::string>;
using ComposeFiles = ComposeTest;

TEST_F(ComposeFiles, VariablesAreReplaced) {
  folder_.write(".env", "SET=file\nEMPTY=\nXDG_CACHE_HOME=lost\n");
  const Values cases = {{"$SET-${SET}x", "file-filex"},
                        {"$$SET a$ $1", "$SET a$ $1"},
                        {"${EMPTY:-a}${EMPTY-b}${UNSET-c}", "ac"},
                        {"${SET:+a}${EMPTY:+b}${EMPTY+c}${UNSET+d}", "ac"},
                        {"${UNSET:-${EMPTY:-{$SET}}}}", "{file}}"},
                        {"${SET:-${UNSET?}}${EMPTY?}", "file"},
                        {"{{index}} {{", "{{index}} {{"},
                        {"$XDG_CACHE_HOME", folder_.path / "cache"}};
  for (const auto& [written, meant] : cases) {
    const Scenario scenario = load(service("environment: {'{{A': '" + written + "'}"));
    EXPECT_THAT(environment_of(scenario.guests[0]), ElementsAre(Pair("{{A", meant)));
    EXPECT_THAT(scenario.warnings, IsEmpty());
  }
  EXPECT_THAT(load(service("environment: [A=$UNSET]")).warnings, ElementsAre(HasSubstr("count as empty: UNSET")));
  EXPECT_THAT(error(service("user: '${EMPTY:?who}'")),
              HasSubstr("s.yaml:4: services.s.user: the variable EMPTY needs a value: who"));
  for (const char* bad : {"${A", "${}", "${A:1}", "${A/b/c}"}) {
    EXPECT_THAT(error(service(std::string("user: '") + bad + "'")), HasSubstr("write $$ for a dollar sign")) << bad;
  }
}

TEST_F(ComposeFiles, EnvFilesAreRead) {
  folder_.write(".env", "TOP=top\n");
  folder_.write("a.env",
                "\xef\xbb\xbf# note\r\nexport A = one two # note\r\nB='$TOP\\n'\r\nC=\"$TOP\\n\\$A\\\"\" # note\r\n"
                "D: ${A}#${OWN}\nE=\"two\nlines\"\nTOP\nUNSET\nOWN=lost\nF=lost");
  folder_.write("raw.env", "F=\"$A\" # kept\n");
  const Scenario scenario = load(service(
      "environment: {OWN: own}, env_file: [a.env, {path: raw.env, format: raw}, {path: absent, required: false}]"));
  EXPECT_EQ(environment_of(scenario.guests[0]), (Values{{"A", "one two"},
                                                        {"B", "$TOP\\n"},
                                                        {"C", "top\n$A\""},
                                                        {"D", "one two#own"},
                                                        {"E", "two\nlines"},
                                                        {"F", "\"$A\" # kept"},
                                                        {"OWN", "own"},
                                                        {"TOP", "top"}}));
  for (const auto& [text, cause] : Values{{"A=1\n\nB C=2", "bad.env:3: expected NAME=value"},
                                          {"A='1\n", "bad.env:1: the value has a ' that is not closed"},
                                          {"A=1\rB=2\r", "end in CR alone"},
                                          {std::string("\xff\xfe=\0", 4), "not UTF-8"}}) {
    folder_.write("bad.env", text);
    EXPECT_THAT(error(service("env_file: bad.env")), HasSubstr(cause));
  }
  EXPECT_THAT(error(service("env_file: absent")), AllOf(HasSubstr("s.yaml:4"), HasSubstr("No such file")));
}

TEST_F(ComposeFiles, UnquotedValuesReachProgramsAsUnderDocker) {
  const Scenario scenario = load(service("environment: {A: True, B: 010, C: 1.10, D: '1.10', E: yes, F: 1_000, G: }"));
  EXPECT_EQ(environment_of(scenario.guests[0]),
            (Values{{"A", "true"}, {"B", "8"}, {"C", "1.1"}, {"D", "1.10"}, {"E", "yes"}, {"F", "1000"}}));
}

TEST_F(ComposeFiles, CommandsAreSplitAsUnderDocker) {
  const auto loaded = [&](const std::string& text) {
    return load(service("entrypoint: env, command: '" + text + "'"));
  };
  EXPECT_THAT(loaded(R"(a\ b "c\n\q" ''d\n'' "" # $$(e f))").guests[0].processes[0].arguments,
              ElementsAre("env", "a b", "c\nq", "d\\n", "", "#", "$(e f)"));
  const Scenario cut = loaded("a 2>log && b");
  EXPECT_THAT(cut.guests[0].processes[0].arguments, ElementsAre("env", "a"));
  EXPECT_THAT(cut.warnings, ElementsAre(HasSubstr("'>log && b' is left out")));
}

TEST_F(ComposeFiles, AServiceExtendsAnotherFromItsOwnFolder) {
  folder_.write("common/a.env", "FROM_FILE=1");
  folder_.write("common/one", "");
  folder_.write("two", "");
  folder_.write("common/base.yaml", R"(
services:
  root: {image: app, command: [env, lost], environment: [A=1, B=1, C=1], user: db, working_dir: /w, group_add: [5]}
  base: {extends: root, env_file: a.env, volumes: [./one:/one:ro, ./one:/two:ro], tmpfs: /lost}
)");
  const Scenario scenario = load(R"(
services:
  s:
    extends: {file: common/base.yaml, service: base}
    command: [sh]
    environment: {B: 2, C: !reset null}
    volumes: [./two:/two:ro]
    tmpfs: !override [/t]
    user: !reset null
    group_add: [6]
)");
  ASSERT_EQ(scenario.guests.size(), 1U);
  const Guest& guest = scenario.guests[0];
  EXPECT_THAT(guest.processes[0].arguments, ElementsAre("sh"));
  EXPECT_EQ(environment_of(guest), (Values{{"A", "1"}, {"B", "2"}, {"FROM_FILE", "1"}}));
  EXPECT_EQ(std::pair(guest.user.uid, guest.working_folder), std::pair(0U, std::string("/w")));
  EXPECT_THAT(guest.user.groups, testing::IsSupersetOf({5, 6}));
  Values mounts;
  for (const GuestMount& mount : guest.mounts) {
    mounts[mount.path] = mount.source;
  }
  EXPECT_EQ(mounts, (Values{{"/dev/shm", ""}, {"/one", "common/one"}, {"/t", ""}, {"/two", "two"}}));
}

TEST_F(ComposeFiles, AnIncludedFileHasItsOwnVariablesAndMayBeAddedTo) {
  folder_.write(".env", "BOTH=outer");
  folder_.write("db/.env", "BOTH=inner\nINNER=inner");
  folder_.write("db/compose.yaml", "services:\n  db: {image: app, command: env, environment: [A=$BOTH, INNER]}");
  folder_.write("db/more.yaml", "services:\n  db: {user: db}");
  const std::string text =
      "include: [{path: [db/compose.yaml, db/more.yaml]}]\nservices: {db: {x-simclock: {expect: 3}}}";
  const Guest guest = load(text).guests.at(0);
  EXPECT_EQ(environment_of(guest), (Values{{"A", "outer"}, {"INNER", "inner"}}));
  EXPECT_EQ(std::pair(guest.user.uid, guest.processes[0].expect.value), std::pair(70U, 3));
  folder_.write("db/more.yaml", "services:\n  db:\n    user: nobody");
  EXPECT_THAT(error(text), HasSubstr("db/more.yaml:3: services.db.user: "));
}

TEST_F(ComposeFiles, CyclesAndHugeExpansionsAreRefused) {
  folder_.write("a.yaml", "include: [./a.yaml]");
  EXPECT_THAT(error("include: [a.yaml]"), HasSubstr("include each other in a cycle"));
  EXPECT_THAT(error("services: {a: {extends: b}, b: {extends: a}}"), HasSubstr("extend each other in a cycle"));
  EXPECT_THAT(error("services: {a: {extends: c}}"), HasSubstr("has no service 'c'"));
  EXPECT_THAT(error("include: ['oci://registry/app']"), HasSubstr("not fetched"));
  std::string doubling = "A=aaaa\n";
  for (int line = 0; line < 60; ++line) {
    doubling += "A=$A$A\n";
  }
  folder_.write(".env", doubling);
  EXPECT_THAT(error(service("")), HasSubstr("grows past the limit"));
}

TEST_F(ComposeFiles, ProfilesChooseServices) {
  const std::string text = service("") + "  t: {<<: *app, profiles: [a, b]}\n  u: {profiles: [c], devices: [/dev/kvm]}";
  EXPECT_EQ(load(text).guests.size(), 1U);
  EXPECT_EQ(load(text, {"env.COMPOSE_PROFILES=x,b"}).guests.size(), 2U);
  EXPECT_THAT(error(text, {"services.s.depends_on=[t]"}), HasSubstr("'t' is in no profile"));
  EXPECT_EQ(error(text, {"services.s.depends_on={t: {required: false}}"}), "");
}

TEST_F(ComposeFiles, FlagsReachEveryKindOfKey) {
  const std::string text = service("environment: [A=1, 'B=${B:-1}'], ports: [80]") + R"(
  off: {profiles: [x], user: root}
x-unused: {a: 1}
x-simclock: {vars: {delay: 1ms, idle: 1}, guests: {s: {access: {latency: "{{delay}}"}}}})";
  const Scenario scenario = load(text, {"services.s.environment.A=$2", "env.B=3", "x-app.user=db", "vars.delay=4ms",
                                        "guests.s.disk.iops=5", "x-simclock.seed=6"});
  const Guest& guest = scenario.guests.at(0);
  EXPECT_EQ(environment_of(guest), (Values{{"A", "$2"}, {"B", "3"}}));
  EXPECT_EQ(std::tuple(guest.user.uid, guest.access.latency, guest.disk.iops, scenario.seed),
            std::tuple(70, 4ms, 5, 6));
  for (const char* idle : {"env.C=1", "vars.idle=2", "x-unused.a=2", "services.off.user=db", "services.s.ports=[81]"}) {
    EXPECT_THAT(error(text, {idle}), HasSubstr("would change nothing")) << idle;
  }
  EXPECT_THAT(error(text, {"services.s.usr=db"}), HasSubstr("--set services.s.usr=db: services.s.usr: unknown key"));
}

TEST_F(ComposeFiles, AFileMeansWhatItsScenarioDoes) {
  folder_.write("a.conf", "");
  const Scenario native = folder_.load(R"(
duration: 10s
guests:
  s: {image: images/app, args: [env, "{{'{{'}}x}}"], user: db, memory: 1GiB, expect: warn,
      container: {networks: {p_default: [s, p-s-1]}},
      mounts: {/dev/shm: {tmpfs: true, size: 64MiB, exec: false}, /a: {from: a.conf, read_only: true}}}
events: [{at: 1s, kill: s}])");
  EXPECT_EQ(meaning_of(load(service("command: [env, '{{x}}'], user: db, mem_limit: 1g, volumes: [./a.conf:/a:ro]") +
                            "name: p\nx-simclock: {events: [{at: 1s, kill: s}]}")),
            meaning_of(native));
}

TEST_F(ComposeFiles, NoKeyIsDroppedInSilence) {
  EXPECT_THAT(
      load(service("ports: [80], cap_add: [ALL], privileged: false, init: true, labels: [a], x-mine: 1, deploy: "
                   "{resources: {reservations: {cpus: 5}}}"))
          .warnings,
      ElementsAre(testing::EndsWith("no effect: cap_add, deploy.resources.reservations.cpus, ports")));
  for (const auto& [keys, cause] :
       Values{{"devices: [/dev/kvm]", "services.s.devices: a guest has none"},
              {"blkio_config: {device_write_bps: [{path: /dev/sda, rate: 1mb}]}",
               "device_write_bps: a guest has a disk of its own"},
              {"umask: '077'", "services.s.umask: a service starts with"},
              {"network_mode: host", "services.s.network_mode: each service is a machine"},
              {"pid: 'service:t'", "services.s.pid: each service is a machine"},
              {"platform: linux/arm64", "services.s.platform: only images for linux/amd64"},
              {"enviroment: {}", "services.s.enviroment: unknown key 'enviroment'; did you mean 'environment'?"},
              {"x-simclok: {}", "services.s.x-simclok: unknown key 'x-simclok'; did you mean 'x-simclock'?"},
              {"deploy: {x-simclock: {}}", "services.s.deploy.x-simclock: this key belongs"},
              {"healthcheck: {intervall: 1s}", "services.s.healthcheck.intervall: unknown key"},
              {"x-simclock: {disk: {iop: 1}}", "services.s.x-simclock.disk.iop: unknown key"},
              {"command: absent", "services.s.command: unknown program 'absent'"},
              {"cpus: 100", "services.s.cpus: "}}) {
    EXPECT_THAT(error(service(keys)), HasSubstr(cause));
  }
  EXPECT_THAT(error(service("") + "x-simclock:\n  event: []"), HasSubstr("s.yaml:6: x-simclock.event: unknown key"));
}

TEST_F(ComposeFiles, WhatIsMissingIsExplained) {
  EXPECT_THAT(error("name: shop\nservices: {web: {build: .}}"),
              AllOf(HasSubstr("services.web.build: there is no image 'shop-web'"),
                    HasSubstr("docker compose build web && docker save -o")));
  EXPECT_THAT(error("services: {web: {image: 'nginx:1'}}"), AllOf(HasSubstr("has app"), HasSubstr("pull nginx:1")));
  EXPECT_THAT(folder_.error(service("")), HasSubstr("--images"));
  EXPECT_THAT(folder_.error(service(""), {.images = folder_.path / "images"}), HasSubstr("--duration"));
  EXPECT_THAT(error(kHeader + kOneGuest), HasSubstr("only for a Compose file"));
}

}  // namespace
}  // namespace simclock::scenario
