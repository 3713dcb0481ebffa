// What a Compose file's services become.

#include "unit/scenario/compose_folder.h"

namespace simclock::scenario {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::IsEmpty;
using ::testing::Pair;
using ::testing::UnorderedElementsAre;
using ComposeServices = ComposeTest;

TEST_F(ComposeServices, LimitsBecomeCoresAndMemory) {
  const auto limits = [&](const std::string& keys) {
    const Guest guest = load(service(keys)).guests.at(0);
    return std::tuple(guest.cpu.cores, guest.cpu.as_cpu_max(guest.cpu.budget_for(guest.cpu.quota_thousandths)),
                      guest.memory_bytes);
  };
  EXPECT_EQ(limits("cpus: 0, mem_limit: 0"), std::tuple(1, "max 100000", 0));
  EXPECT_EQ(limits("cpus: 1.5, mem_limit: 1.5gb"), std::tuple(2, "150000 100000", 3 << 29));
  EXPECT_EQ(limits("deploy: {resources: {limits: {cpus: '0.25', memory: 50M}}}"),
            std::tuple(1, "25000 100000", 50 << 20));
  EXPECT_EQ(limits("cpuset: '0-2,2,7', cpus: 8, x-simclock: {cpu: free}"), std::tuple(4, "800000 100000", 0));
  EXPECT_EQ(limits("cpu_count: 3, cpu_quota: 100000, cpu_period: 50000"), std::tuple(3, "100000 50000", 0));
  EXPECT_EQ(limits("cpus: 0.5, x-simclock: {cpu: {cores: 8}}"), std::tuple(8, "50000 100000", 0));
  EXPECT_THAT(error(service("cpus: 0.001")), HasSubstr("services.s.cpus: as on Linux, a quota must give at least 1ms"));
  EXPECT_THAT(error(service("mem_limit: lots")), HasSubstr("services.s.mem_limit: 'lots' is not a size"));
}

TEST_F(ComposeServices, HealthChecksHaveDockersDefaults) {
  const Guest usual =
      load(service("healthcheck: {test: 'a | b'}") + "  t: {<<: *app, depends_on: {s: {condition: service_healthy}}}")
          .guests.at(0);
  const Readiness& times = usual.readiness;
  EXPECT_EQ(std::tuple(times.every, times.timeout, times.retries, times.start_interval), std::tuple(30s, 30s, 0, 5s));
  EXPECT_THAT(usual.processes.at(1).arguments, ElementsAre("/bin/sh", "-c", "a | b"));
  const Guest own = load(service("healthcheck: {test: [CMD, env], interval: 1m30s, start_period: 1m}")).guests.at(0);
  EXPECT_EQ(std::pair(own.readiness.every, own.readiness.start_period), (std::pair<Duration, Duration>(90s, 60s)));
  for (const char* off : {"healthcheck: {test: [NONE]}", "healthcheck: {test: env, disable: true}", ""}) {
    EXPECT_THAT(error(service(off) + "  t: {<<: *app, depends_on: {s: {condition: service_healthy}}}"),
                HasSubstr("s.yaml:5: services.t.depends_on.s.condition: 's' has no health check"));
  }
  EXPECT_THAT(error(service("healthcheck: {test: [env]}")), HasSubstr("CMD or CMD-SHELL"));
}

TEST_F(ComposeServices, DependenciesAreChecked) {
  EXPECT_THAT(error(service("depends_on: [db]")), HasSubstr("unknown service 'db'"));
  EXPECT_THAT(error(service("depends_on: [t]") + "  t: {<<: *app, links: [s]}"), HasSubstr("cycle"));
}

TEST_F(ComposeServices, RestartsFollowEitherKey) {
  using Policy = Restart::Policy;
  for (const auto& [keys, policy] : std::map<std::string, Policy>{
           {"restart: no", Policy::kNever},
           {"restart: unless-stopped", Policy::kAlways},
           {"restart: 'on-failure:2'", Policy::kOnFailure},
           {"deploy: {restart_policy: {condition: on-failure, max_attempts: 2}}", Policy::kOnFailure}}) {
    const Process process = load(service(keys)).guests.at(0).processes.at(0);
    EXPECT_EQ(process.restart.policy, policy) << keys;
    EXPECT_EQ(process.expect.kind, Expectation::Kind::kWarn);
  }
}

TEST_F(ComposeServices, NamesAndAddressesAreDockers) {
  const Scenario scenario = load(service("deploy: {replicas: 2}, networks: {back: {aliases: [db]}}") + R"(
  t: {<<: *app, container_name: box, hostname: t.lab, links: ['s:store'], networks: {back: {ipv4_address: 172.20.0.3}}}
name: shop
networks: {back: {ipam: {config: [{subnet: 172.20.0.0/24}]}}})");
  Strings addresses;
  for (const Guest& guest : scenario.guests) {
    addresses.push_back(guest.name + " " + guest.address.text());
  }
  EXPECT_THAT(addresses, ElementsAre("s0 172.20.0.2", "s1 172.20.0.4", "t 172.20.0.3"));
  EXPECT_THAT(scenario.guests[1].aliases, ElementsAre("s"));
  EXPECT_THAT(scenario.guests[1].scoped_names().networks,
              ElementsAre(Pair("shop_back", UnorderedElementsAre("s", "db", "shop-s-2"))));
  EXPECT_THAT(scenario.guests[2].scoped_names().networks, ElementsAre(Pair("shop_back", Contains("box"))));
  EXPECT_THAT(scenario.guests[2].scoped_names().links, Contains(Pair("store", "s")));
  EXPECT_EQ(scenario.guests[2].hostname, "t.lab");
  EXPECT_THAT(scenario.warnings, IsEmpty());
}

TEST_F(ComposeServices, WhatOneNetworkCannotDoIsSaid) {
  const std::string networks = "networks: {a: , b: {ipam: {config: [{subnet: 10.1.0.0/30}]}}}";
  EXPECT_THAT(load(service("networks: [a]") + "  t: *app\n" + networks).warnings,
              ElementsAre(HasSubstr("s and t share no network")));
  EXPECT_THAT(error(service("networks: {a: {ipv4_address: 10.0.0.5}, b: {ipv4_address: 10.1.0.2}}") + networks),
              HasSubstr("a guest has one address"));
  EXPECT_THAT(error(service("networks: [b], scale: 2") + networks), HasSubstr("no address left"));
  EXPECT_THAT(error(service("networks: [c]") + networks), HasSubstr("no such network"));
  EXPECT_THAT(error(service("container_name: c, scale: 2")), HasSubstr("replicas cannot share"));
}

TEST_F(ComposeServices, WhatIsSharedMustBeReadOnly) {
  folder_.write("data/inner/file", "");
  const auto with = [](const std::string& first, const std::string& second) {
    return service("volumes: ['" + first + "']") + "  t: {<<: *app, volumes: ['" + second + "']}\nvolumes: {v: }";
  };
  EXPECT_THAT(error(with("v:/a:ro", "v:/b")),
              HasSubstr("s.yaml:5: services.t.volumes[0]: t and s share the volume 'v'"));
  EXPECT_THAT(error(with("./data:/a", "./data/:/b:ro")), HasSubstr("s and t share the folder"));
  EXPECT_THAT(error(with("./data:/a:ro", "./data/inner:/b")), HasSubstr("t and s share the folder"));
  EXPECT_THAT(error(with("./new:/a", "./new:/b")), HasSubstr("share the folder"));
  EXPECT_THAT(error(with("v:/a", "/b"), {"services.s.scale=2"}), HasSubstr("the replicas of s share"));
  EXPECT_THAT(error(with("v:/a", "w:/b"), {"volumes.v.name=one", "volumes.w.name=one"}),
              HasSubstr("s and t share the volume 'v'"));
  EXPECT_THAT(load(with("v:/a:ro", "v:/b:ro")).warnings, IsEmpty());
  EXPECT_THAT(load(with("./data:/a:ro", "./data:/b:ro,z")).warnings, IsEmpty());
  EXPECT_THAT(load(with("./data/inner/file:/a", "./data/inner/file:/b")).warnings,
              ElementsAre(HasSubstr("each have their own copy of file")));
  EXPECT_EQ(error(with("v:/a", "v:/b"), {"guests.t.mounts={/b: {volume: own}}"}), "");
}

TEST_F(ComposeServices, MountsThatCannotBeMadeAreRefused) {
  for (const auto& [volume, cause] :
       std::map<std::string, std::string>{{"/var/run/docker.sock:/d", "cannot reach the host's"},
                                          {"data:/d", "no 'data' under the top-level `volumes`"},
                                          {"old:/d", "volumes.old.external: what Docker keeps"},
                                          {"./a:/d:readonly", "unknown option of a volume 'readonly'"},
                                          {"./images:relative", "not an absolute path"},
                                          {"{type: bind, source: ./absent, target: /d}", "no file or folder"}}) {
    EXPECT_THAT(error(service("volumes: [" + volume + "]") + "volumes: {old: {external: true}}"), HasSubstr(cause));
  }
}

TEST_F(ComposeServices, TmpfsHasItsSizeAndMode) {
  const Guest guest = load(service("shm_size: 1g, tmpfs: ['/a:size=2m,mode=700'], "
                                   "volumes: [{type: tmpfs, target: /b, tmpfs: {size: 4096, mode: 0750}}]"))
                          .guests.at(0);
  std::vector<std::tuple<std::string, uint64_t, uint32_t>> mounts;
  for (const GuestMount& mount : guest.mounts) {
    mounts.emplace_back(mount.path, mount.size, mount.permissions);
  }
  EXPECT_THAT(mounts, ElementsAre(std::tuple("/a", 2 << 20, 0700), std::tuple("/b", 4096, 0750),
                                  std::tuple("/dev/shm", 1 << 30, 01777)));
}

}  // namespace
}  // namespace simclock::scenario
