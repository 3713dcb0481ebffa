#include "scenario/guests/words.h"
#include "unit/scenario/folder.h"

namespace simclock::scenario {
namespace {

using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::HasSubstr;

std::vector<std::string> bundled_names(const Scenario& scenario) {
  std::vector<std::string> names;
  std::ranges::transform(scenario.bundle, std::back_inserter(names), &BundledFile::name);
  return names;
}

TEST(Words, AreSplitAsAShellWould) {
  EXPECT_THAT(split_words(R"(a  'b c' "d \"e\" \n" f\ g '' $HOME x'y'"z" >out)"),
              ElementsAre("a", "b c", R"(d "e" \n)", "f g", "", "$HOME", "xyz", ">out"));
  EXPECT_THAT(split_words("a \\\n  b\n"), ElementsAre("a", "b"));
}

TEST(Guests, AreNumberedAndGivenTheirOwnCommands) {
  const Scenario scenario = Folder().load(kHeader + R"(
guests:
  client:
    count: 2
    env: {WHO: "{{name}}", LANG: C}
    expect: any
    run:
      - command: echo db{{index * 3 % db.count}} {{ip}}
        start: 1s
        stop: 5s
        stop_signal: SIGINT
        expect: SIGINT
        env: {LANG: POSIX}
      - [sh, -c, "sleep 5; echo {{count}}"]
  db: {count: 300, run: [sleep, 1], expect: running}
)");
  ASSERT_EQ(scenario.guests.size(), 302U);
  EXPECT_EQ(guest_named(scenario, "db299").address.text(), "10.0.1.46");
  EXPECT_THAT(guest_named(scenario, "db0").processes.at(0).arguments, ElementsAre("sleep", "1"));
  const auto& processes = guest_named(scenario, "client1").processes;
  ASSERT_EQ(processes.size(), 2U);
  EXPECT_THAT(processes[0].program, EndsWith("/bin/echo"));
  EXPECT_THAT(processes[0].arguments, ElementsAre("echo", "db3", "10.0.0.2"));
  EXPECT_THAT(processes[0].environment,
              ElementsAre("HOME=/home/guest", "LANG=POSIX", HasSubstr("PATH=/"), "WHO=client1"));
  EXPECT_EQ(std::tuple(processes[0].start, processes[0].stop, processes[0].stop_signal),
            std::tuple(kStart + 1s, kStart + 5s, 2));
  EXPECT_EQ(processes[0].expect.kind, Expectation::Kind::kSignal);
  EXPECT_THAT(processes[1].arguments, ElementsAre("sh", "-c", "sleep 5; echo 2"));
  EXPECT_EQ(processes[1].expect.kind, Expectation::Kind::kAny);
  EXPECT_TRUE(scenario.bundle.empty());
}

TEST(Guests, TakeEveryOption) {
  const Guest guest = Folder()
                          .load(kHeader + R"(
guests:
  g:
    run: [sleep 1, sleep 2]
    access: {bandwidth: 1Gbps, upload: 10Mbps, latency: 2ms}
    tcp: {congestion: dctcp}
    disk: {fsync: 1ms, bandwidth: 100MBps}
    cpu: measured
    clock: {offset: -5ms, drift: 20ppm}
    host: 3
    user: root
    isolate: yes
)")
                          .guests.at(0);
  EXPECT_EQ(guest.processes.size(), 2U);
  EXPECT_EQ(guest.access, (LinkSpec{{1'000'000'000}, 2ms}));
  EXPECT_EQ(guest.uplink(), (LinkSpec{{10'000'000}, 2ms}));
  EXPECT_EQ(std::tuple(guest.congestion, guest.cpu.model), std::tuple(Congestion::kDctcp, Cpu::Model::kMeasured));
  EXPECT_EQ(std::tuple(guest.disk.fsync, guest.disk.bandwidth.bits_per_second), std::tuple(1ms, 800'000'000));
  EXPECT_EQ(std::tuple(guest.clock.offset, guest.clock.drift_ppb), std::tuple(-5ms, 20'000));
  EXPECT_EQ(std::tuple(guest.host, guest.user.uid, guest.isolate), std::tuple(3U, 0U, true));
}

TEST(Guests, CpuTakesAModelCoresAndASpeed) {
  const auto with = [](const std::string& keys) { return kHeader + "guests: {g: {run: sleep 1, " + keys + "}}"; };
  const Cpu cpu = Folder().load(with("cpu: {model: modelled, cores: 8, speed: 2.5}")).guests.at(0).cpu;
  EXPECT_EQ(std::tuple(cpu.model, cpu.cores, cpu.speed_thousandths), std::tuple(Cpu::Model::kModelled, 8U, 2500U));
  EXPECT_EQ(Folder().load(with("cpu: free")).guests.at(0).cpu.model, Cpu::Model::kFree);
  EXPECT_THAT(Folder().error(with("cpu: 4")), HasSubstr("guests.g.cpu: to give a guest cores, write cpu: {cores: 4}"));
  EXPECT_THAT(Folder().error(with("cpu: modeled")), HasSubstr("modelled"));
  EXPECT_THAT(Folder().error(with("cpu: {cores: 65}")), HasSubstr("cpu.cores: 65 is out of range"));
  EXPECT_THAT(Folder().error(with("cpu: {speed: 3GHz}")), HasSubstr("cpu.speed: '3GHz' is not a speed"));
  EXPECT_THAT(Folder().error(with("cpu: {speed: 0}")), HasSubstr("from 0.001 to 1000"));
  EXPECT_THAT(Folder().error(with("kind: vm, cpu: {cores: 2}")), HasSubstr("cpu.cores: a guest of kind: vm has one"));
  EXPECT_THAT(Folder().error(with("kind: vm, cpu: {speed: 2}")), HasSubstr("cpu.speed: a guest of kind: vm has only"));
}

TEST(Guests, VirtualMachinesRefuseWhatTheyCannotHonour) {
  const auto vm = [](const std::string& keys, const std::string& top = "") {
    return kHeader + top + "\nguests: {g: {run: sleep 1, kind: vm, " + keys + "}}";
  };
  EXPECT_EQ(Folder().load(vm("cpu: modelled")).guests.at(0).cpu.model, Cpu::Model::kModelled);
  EXPECT_EQ(Folder().load(vm("cpu: free")).guests.at(0).memory_bytes, 512U << 20);
  EXPECT_EQ(Folder().load(vm("cpu: free")).guests.at(0).disk.size, uint64_t{16} << 30);
  EXPECT_THAT(Folder().error(vm("disk: {failed_sync: dirty}")), HasSubstr("failed_sync"));
  EXPECT_THAT(Folder().error(vm("disk: {writeback: 100ms}")), HasSubstr("vm.dirty_expire_centisecs"));
  EXPECT_THAT(
      Folder().error(vm("disk: {writeback: 30s}", "events: [{at: 1s, guest: g, set: {disk: {writeback: 1s}}}]")),
      HasSubstr("vm.dirty_expire_centisecs"));
  EXPECT_THAT(Folder().error(vm("disk: {size: 2TiB}")), HasSubstr("at most 1TiB"));
  EXPECT_THAT(Folder().error(vm("cpu: free", "epoch: 1970-01-01")), HasSubstr("cannot set its clock"));
  EXPECT_THAT(Folder().error(vm("clock: {offset: -1ns}", "epoch: 1970-01-01T00:01:40Z")), HasSubstr("set its clock"));
  EXPECT_EQ(Folder().load(vm("clock: {offset: 100s}", "epoch: 1970-01-01")).guests.size(), 1U);
  EXPECT_EQ(Folder().load(vm("cpu: default")).guests.at(0).disk.size, uint64_t{16} << 30);
  EXPECT_EQ(Folder().load(vm("cpu: {cores: 1}, disk: {size: 1TiB}")).guests.at(0).disk.size, uint64_t{1} << 40);
}

TEST(Guests, VirtualMachinesHaveMemoryAndSettings) {
  const std::string vm = "guests: {g: {run: sleep 1, kind: vm, memory: 64MiB, sysctl: {net.ipv4.tcp_sack: 0}}}";
  const Guest guest = Folder().load(kHeader + vm).guests.at(0);
  EXPECT_EQ(std::tuple(guest.kind, guest.memory_bytes), std::tuple(GuestKind::kVm, 64U << 20));
  EXPECT_THAT(Folder().error(kHeader + vm, {.assignments = {"guests.g.cpu=measured"}}),
              HasSubstr("guests.g.cpu: a guest of kind: vm cannot"));
  EXPECT_EQ(guest.sysctl.at("net.ipv4.tcp_sack"), "0");
}

TEST(Guests, AccessLinksInheritOnlyTheQueueSettings) {
  const Scenario scenario = Folder().load(
      kHeader + kOneGuest + "network: {link: {bandwidth: 1Mbps, latency: 1s, loss: 5%, queue: 9 packets, ecn: 3KB}}");
  EXPECT_EQ(scenario.guests[0].access, (LinkSpec{.latency = 10us, .queue = {9, true}, .ecn = QueueSize{3000}}));
}

TEST(Guests, AreSpreadOverTheirPlaces) {
  const Scenario scenario = Folder().load(kHeader + R"(
network: {routers: [r], fabrics: {f: {fat_tree: 4}}, links: [{between: [r, f]}]}
guests:
  few: {count: 4, at: [f, r], run: sleep 1}
  many: {count: 16, at: f, run: sleep 1}
  exact: {count: 2, at: "f.agg{{index * 2}}", run: sleep 1}
)");
  EXPECT_THAT((std::array{router_of(scenario, "few0"), router_of(scenario, "few1"), router_of(scenario, "few2"),
                          router_of(scenario, "exact1")}),
              ElementsAre("f.edge0", "r", "f.edge4", "f.agg2"));
  std::map<std::string, int> load;
  for (int i = 0; i < 16; ++i) {
    ++load[router_of(scenario, "many" + std::to_string(i))];
  }
  EXPECT_EQ(load.size(), 8U);
  EXPECT_THAT(load, testing::Each(testing::Pair(HasSubstr("f.edge"), 2)));
}

TEST(Bundle, NamesDoNotDependOnWhereTheScenarioLies) {
  const Folder folder;
  for (const char* script : {"here/bin/load", "here/bare", "tools/other", "here/data/tool"}) {
    folder.write(script, "#!/bin/sh\n", true);
  }
  folder.write("here/data/a.txt", "a");
  folder.write("here/conf1", "");
  const Scenario scenario = parse_scenario(kHeader + R"(
guests:
  g:
    files: {in: data/, "c{{count}}": "conf{{count}}"}
    run: [./bin/load 1, bare, ../tools/other, in/tool, )" +
                                               (folder.path / "tools/other").string() + "]",
                                           folder.path / "here/s.yaml");
  std::vector<std::string> programs;
  std::ranges::transform(scenario.guests[0].processes, std::back_inserter(programs), &Process::program);
  EXPECT_THAT(programs, ElementsAre("/scenario/bin/load", "/scenario/bare", "/scenario/.outside/0/other",
                                    "/home/guest/in/tool", "/scenario/.outside/1/other"));
  EXPECT_THAT(bundled_names(scenario),
              ElementsAre("data", "data/a.txt", "data/tool", "conf1", "bin", "bin/load", "bare", ".outside",
                          ".outside/0", ".outside/0/other", ".outside/1", ".outside/1/other"));
  EXPECT_EQ(std::pair(scenario.guests[0].files[1].name, scenario.guests[0].files[1].bundled),
            (std::pair<std::string, std::string>("c1", "conf1")));
}

TEST(Bundle, RefusesAFolderThatHoldsItself) {
  const Folder folder;
  folder.write("data/a", "");
  std::filesystem::create_directory_symlink(".", folder.path / "data/loop");
  EXPECT_THAT(folder.error(kHeader + "guests: {g: {run: sleep 1, files: [data]}}"), HasSubstr("symbolic links"));
}

TEST(Guests, ANameThatWouldResolveElsewhereIsRefused) {
  const auto error = [](const std::string& name) {
    return Folder().error(kHeader + "guests: {'" + name + "': {run: env}}");
  };
  for (const char* name :
       {"0x10", "0XA.1", "10.0x1", "7", "IP6-localhost", "ip6-loopback", "db.localhost", "1.0.0.10.in-addr.arpa"}) {
    EXPECT_THAT(error(name), testing::HasSubstr("would not resolve")) << name;
  }
  EXPECT_THAT(error("db."), testing::HasSubstr("between two parts"));
  EXPECT_THAT(error("a..b"), testing::HasSubstr("between two parts"));
  for (const char* name : {"0xg", "1e5", "beef", "localhost2", "db.eu"}) {
    EXPECT_EQ(error(name), "");
  }
}

}  // namespace
}  // namespace simclock::scenario
