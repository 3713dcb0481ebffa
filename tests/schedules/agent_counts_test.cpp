// An agent's threads and connections must not grow with the hosts.

#include "cluster/transport/address_book.h"
#include "schedules/schedule.h"

namespace simclock::schedules {
namespace {

constexpr size_t kMostThreads = 48;
constexpr size_t kMostConnections = 24;

// In a flat network, each share on a host has a link to every other share. Only those are left out of the count.
void expect_few_in_a_recovery(size_t hosts, bool is_flat, bool is_resumed) {
  Schedule schedule(hosts, hosts);
  // A live coordinator has measured the guests, and may then do without a host that has fewer cores than the others.
  for (Machine* host : schedule.hosts) {
    host->cores = is_flat && !is_resumed ? 2 : host->cores;
  }
  schedule.guests.count = 4 * hosts;
  schedule.guests.routers_in_a_ring = is_flat ? 0 : schedule.guests.count;
  schedule.guests.repeat = true;
  schedule.guests.intervals = 8;
  schedule.guests.gate = records::start_of(5);
  schedule.settings.checkpoint_every = 1ms;
  // A rehearsal would have links of its own.
  schedule.settings.host_timeout = 20s;
  Start last_start;
  std::vector<size_t> most_shares(hosts, 1);
  schedule.on_order = [&](const Order& order) {
    const auto* start = std::get_if<Start>(&order.body);
    if (start != nullptr) {
      last_start = *start;
    }
    for (HostId host = 0; host < hosts && start != nullptr && start->replay; ++host) {
      most_shares[host] = std::max(most_shares[host], start->replay->shares_on(host).size());
    }
  };
  Command& run = schedule.run();
  schedule.run_until([&] { return run.summary.checkpoint_ns > 0; });
  // No recovery can do without restoring all workers then.
  schedule.guests.chance_that_traffic_was_not_kept = 1;
  is_resumed ? schedule.world.kill(*run.process) : schedule.inflict(Fault::kWorkerDies, 0);
  schedule.kill_agent(1);
  schedule.run_for(is_resumed ? 1s : 0s);
  schedule.guests.gate = kNever;
  schedule.expect_saved_to_the_end(is_resumed ? schedule.resume(&run.machine) : run);
  schedule.on_order = [](const Order&) {};
  EXPECT_FALSE(last_start.replay);
  EXPECT_GE(schedule.guests.restores, last_start.plan.neighbours.size());
  EXPECT_GE(schedule.guests.restores, hosts - 1);
  EXPECT_EQ(last_start.plan.neighbours.size(), hosts - 1);
  size_t threads = 0;
  size_t connections = 0;
  for (HostId host = 0; host < hosts; ++host) {
    const Process& agent = *schedule.agents[host];
    const size_t links = is_flat ? most_shares[host] * (hosts - 1) : 0;
    threads = std::max(threads, agent.threads.most);
    connections = std::max(connections + links, agent.connections.most) - links;
  }
  std::cout << hosts << " hosts: " << threads << " threads, " << connections << " connections\n";
  EXPECT_LE(threads, kMostThreads);
  EXPECT_LE(connections, kMostConnections);
}

void expect_few_at_any_size(bool is_flat, bool is_resumed) {
  for (const size_t hosts : {8, 24, 48}) {
    for_each_seed(1, [&](uint64_t) { expect_few_in_a_recovery(hosts, is_flat, is_resumed); });
  }
}

TEST(AgentCounts, ARecoveryTakesFewThreadsAndConnectionsAtAnySize) { expect_few_at_any_size(false, false); }
TEST(AgentCounts, InAFlatNetworkOnlyTheLinksOfSharesGrow) { expect_few_at_any_size(true, false); }
TEST(AgentCounts, NorDoesAnythingElseGrowInAResume) { expect_few_at_any_size(true, true); }

TEST(AgentCounts, HostsWithoutGuestsTakeFewOfTheCoordinatorsThreadsAndSendFewHeartbeats) {
  static constexpr size_t kHosts = 70;
  for_each_seed(2, [](uint64_t) {
    Schedule schedule(kHosts, kHosts);
    schedule.guests.count = 2;
    schedule.guests.intervals = 60;
    schedule.guests.gate = records::start_of(50);
    schedule.settings.host_timeout = 20s;
    Command& run = schedule.run();
    const auto run_to = [&](uint64_t interval) {
      schedule.run_until([&] { return schedule.guests.intervals_run >= 2 * interval; });
    };
    run_to(15);
    const uint64_t heartbeats = schedule.count<Heartbeat>();
    const WallTime began = WallClock::now();
    run_to(50);
    EXPECT_LT(schedule.count<Heartbeat>() - heartbeats, 3 * kHosts * in_seconds(WallClock::now() - began));
    EXPECT_LT(run.process->threads.now, 16U);
    for (const HostId host : {0, 40, 69}) {
      schedule.inflict(Fault::kRestart, host);
    }
    schedule.guests.gate = kNever;
    schedule.expect_saved_to_the_end(run);
  });
}

TEST(AgentCounts, CallersThatHaveHungTakeNoThreadAndHoldUpNoOther) {
  static constexpr size_t kCallers = 100;
  for_each_seed(3, [](uint64_t) {
    Schedule schedule(1, 1);
    std::string contents(1'200'000, '\0');
    schedule.random.fill({reinterpret_cast<uint8_t*>(contents.data()), contents.size()});
    schedule.hosts[0]->disk.put(Audit::run_folder() + "/large", contents);
    size_t hung = 0;
    size_t served = 0;
    Machine& callers = schedule.world.add_machine("callers");
    for (const bool hangs : {true, false}) {
      for (size_t caller = 0; caller < kCallers; ++caller) {
        schedule.world.start(callers, [&, hangs, caller] {
          const ReadRequest request{"large", caller, contents.size() - caller,
                                    caller % 2 == 0 ? std::optional(hash64(as_view(contents))) : std::nullopt};
          size_t at = request.offset;
          const auto take = [&](ByteView chunk) {
            EXPECT_EQ(contents.compare(at, chunk.size(), as_text(chunk)), 0);
            at += chunk.size();
            hung += hangs ? 1 : 0;
            schedule.run_for(hangs ? 1h : 0s);
          };
          RemoteFiles({Key(""), kRun, {{"host0", 7400}}, 1s}).read(0, request, take, {});
          served += at == contents.size() ? 1 : 0;
        });
      }
      schedule.run_until([&] { return (hangs ? hung : served) == kCallers; });
    }
    EXPECT_EQ(served, kCallers);
    EXPECT_LT(schedule.world.age(), 30s);
    EXPECT_LE(schedule.agents[0]->threads.most, 10U);
  });
}

}  // namespace
}  // namespace simclock::schedules
