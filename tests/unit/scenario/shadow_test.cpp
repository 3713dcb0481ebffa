#include <fmt/format.h>

#include "unit/scenario/folder.h"

namespace simclock::scenario {
namespace {

using ::testing::AllOf;
using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsSupersetOf;
using ::testing::Not;

const std::string kOnASwitch = R"(
general: {stop_time: 2 min, seed: 4, parallelism: 8, template_directory: seed.template}
experimental: {runahead: 1 ms}
x-client: &client
  network_node_id: 0
  host_options: {pcap_enabled: true, log_level: debug}
  processes:
  - {path: sleep, args: "1000", start_time: 5, shutdown_time: 6 sec, shutdown_signal: SIGKILL, expected_final_state: {signaled: 9}}
  - {path: /bin/echo, args: ["{{not a template}}"], environment: {A: "1"}, expected_final_state: {exited: 3}}
network: {graph: {type: 1_gbit_switch}}
hosts:
  server:
    network_node_id: 0
    bandwidth_up: 18 Mbit
    processes:
    - {path: cat, args: --conf=../../../app.conf ../../shared ../../../absent, expected_final_state: running}
  client1: *client
  client2: {<<: *client, ip_addr: 11.0.0.1}
)";

// The bundled files, by the paths that lead to them from the guest's working folder.
std::vector<std::string> seen_from(const Guest& guest, const Scenario& scenario) {
  std::vector<std::string> paths;
  for (const BundledFile& file : scenario.bundle) {
    paths.push_back((std::filesystem::path(kBundleMount) / file.name).lexically_relative(guest.working_folder));
  }
  return paths;
}

class Shadow : public ::testing::Test {
 protected:
  Shadow() {
    for (const char* name : {"app.conf", "seed.template/shared", "seed.template/hosts/server/index.html"}) {
      folder_.write(name, "text");
    }
  }

  Folder folder_;
};

TEST_F(Shadow, HostsBecomeGuests) {
  const Scenario scenario = folder_.load(kOnASwitch);
  EXPECT_EQ(std::tuple(scenario.duration, scenario.seed, scenario.ends_early, scenario.epoch_seconds),
            std::tuple(120s, 4, false, 946'684'800));
  EXPECT_EQ(least_latency(scenario, "client1", "server"), 1ms);
  EXPECT_EQ(guest_named(scenario, "client1").address.text(), "11.0.0.2");

  const Guest& server = guest_named(scenario, "server");
  EXPECT_EQ(std::pair(server.access.bandwidth, server.uplink().bandwidth),
            std::pair(Bandwidth{1'000'000'000}, Bandwidth{18'000'000}));
  EXPECT_THAT(server.processes.at(0).arguments,
              ElementsAre("cat", "--conf=../../../app.conf", "../../shared", "../../../absent"));
  EXPECT_THAT(seen_from(server, scenario), IsSupersetOf({"../../../app.conf", "../../shared", "index.html"}));
  EXPECT_EQ(server.files.at(0).name, "index.html");

  const auto& processes = guest_named(scenario, "client2").processes;
  EXPECT_EQ(std::tuple(processes.at(0).start, processes[0].stop, processes[0].stop_signal, processes[0].expect.value),
            std::tuple(kStart + 5s, kStart + 6s, 9, 9));
  EXPECT_THAT(processes.at(1).arguments, AllOf(Contains("echo.1001"), Contains("{{not a template}}")));
  EXPECT_THAT(processes[1].arguments, Contains("A=1"));
  EXPECT_THAT(
      scenario.warnings,
      ElementsAre(HasSubstr("ignored: experimental.runahead, general.parallelism, hosts.*.host_options.log_level")));
  EXPECT_EQ(std::tuple(guest_named(scenario, "client1").captured, server.captured, scenario.trace),
            std::tuple(true, false, TraceLevel::kFull));
}

TEST_F(Shadow, OnlyInShadow2MayAProcessRunToTheEndUnannounced) {
  const auto expected = [&](const std::string& of_host, const std::string& of_process) {
    const std::string start = "general: {stop_time: 5}\nnetwork: {graph: {type: 1_gbit_switch}}\n";
    return folder_
        .load(start + fmt::format("hosts: {{a: {{network_node_id: 0, processes: [{{path: env}}]}}, b: "
                                  "{{network_node_id: 0, processes: [{{path: env, {}}}], {}}}}}",
                                  of_process, of_host))
        .guests.at(0)
        .processes.at(0)
        .expect.kind;
  };
  EXPECT_EQ(expected("options: {log_level: error}", ""), Expectation::Kind::kNoFailure);
  EXPECT_EQ(expected("quantity: 2", ""), Expectation::Kind::kNoFailure);
  EXPECT_EQ(expected("", "environment: A=1"), Expectation::Kind::kNoFailure);
  EXPECT_EQ(expected("", ""), Expectation::Kind::kExitStatus);
  EXPECT_EQ(expected("quantity: 2", "expected_final_state: running"), Expectation::Kind::kExitStatus);
}

TEST_F(Shadow, TheCpuModelMayBeChosen) {
  EXPECT_EQ(folder_.load(kOnASwitch).guests.at(0).cpu.model, Cpu::Model::kFree);
  const Scenario scenario = folder_.load(
      kOnASwitch, {.assignments = {"x-simclock.cpu=modelled", "hosts.server.x-simclock.cpu={model: free, cores: 2}"}});
  EXPECT_EQ(guest_named(scenario, "client1").cpu.model, Cpu::Model::kModelled);
  const Cpu& own = guest_named(scenario, "server").cpu;
  EXPECT_EQ(std::pair(own.model, own.cores), std::pair(Cpu::Model::kFree, 2U));
  EXPECT_THAT(folder_.error(kOnASwitch + "x-simclock: {cpus: 2}"), HasSubstr("did you mean 'cpu'?"));
}

TEST_F(Shadow, AStrayKeyOfTheGraphIsNamedInTheWarning) {
  std::string text = kOnASwitch;
  text.insert(text.find("type: 1_gbit"), "use_shortest_path: false, ");
  EXPECT_THAT(folder_.load(text).warnings, ElementsAre(HasSubstr("network.graph.use_shortest_path")));
}

TEST_F(Shadow, MisspeltKeysAreRefused) {
  EXPECT_THAT(folder_.error(kOnASwitch, {.assignments = {"general.stop_tme=1"}}),
              HasSubstr("did you mean 'stop_time'?"));
  EXPECT_THAT(folder_.error(kOnASwitch, {.assignments = {"hosts.server.network_node_id=3"}}),
              HasSubstr("no node with the id 3"));
  EXPECT_THAT(folder_.error(kOnASwitch, {.assignments = {"hosts.server.ip_addr=11.0.0.1"}}),
              HasSubstr("duplicate address"));
}

TEST_F(Shadow, SelfLoopsDelayOnlyHostsThatShareANode) {
  std::string graph = "graph [";
  for (int node = 0; node < 4; ++node) {
    graph += fmt::format(R"( node [ id {0} host_bandwidth_up "1 Gbit" host_bandwidth_down "1 Gbit" ])"
                         R"( edge [ source {0} target {0} latency "{1} ms" packet_loss 0.0 ])",
                         node * 10, 4 + node * 8);
  }
  folder_.write("line.gml",
                graph + R"( edge [ source 0 target 10 latency "10 ms" ] edge [ source 10 target 20 latency "20 ms" ]
                                        edge [ source 20 target 30 latency "50 ms" ] ])");
  ASSERT_EQ(std::system(("xz " + (folder_.path / "line.gml").string()).c_str()), 0);
  const Scenario scenario = folder_.load(R"(
general: {stop_time: 10}
network: {graph: {type: gml, file: {path: line.gml.xz, compression: xz}}}
hosts:
  a: &host {network_node_id: 0, quantity: 2, processes: [{path: sleep, args: 1}]}
  b: {<<: *host, network_node_id: 10}
  c: {<<: *host, network_node_id: 20}
  d: {<<: *host, network_node_id: 30, quantity: 1}
)");
  EXPECT_EQ(least_latency(scenario, "a1", "a2"), 4ms);
  EXPECT_EQ(least_latency(scenario, "b1", "b2"), 12ms);
  EXPECT_EQ(least_latency(scenario, "c1", "c2"), 20ms);
  EXPECT_EQ(least_latency(scenario, "a1", "b2"), 10ms);
  EXPECT_EQ(least_latency(scenario, "a2", "c1"), 30ms);
  EXPECT_EQ(least_latency(scenario, "a1", "d"), 80ms);
  EXPECT_THAT(scenario.warnings, testing::IsEmpty());
}

TEST_F(Shadow, PathsInsideFilesAreFollowed) {
  folder_.write("seed.template/hosts/server/defaults", "%include ../../../conf/common.rc\ncd ../../../\n");
  folder_.write("conf/common.rc", "list=../../../lists/peers\n");
  folder_.write("conf/beside.rc", "");
  folder_.write("lists/peers", "");
  folder_.write("private", "");
  const Scenario scenario = folder_.load(kOnASwitch);
  EXPECT_THAT(seen_from(guest_named(scenario, "server"), scenario),
              AllOf(IsSupersetOf({"../../../conf/common.rc", "../../../conf/beside.rc", "../../../lists/peers"}),
                    Not(Contains("../../../private"))));
}

}  // namespace
}  // namespace simclock::scenario
