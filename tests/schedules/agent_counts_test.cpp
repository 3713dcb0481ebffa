// An agent's threads and connections must not grow with the hosts.

#include "cluster/transport/address_book.h"
#include "schedules/schedule.h"

namespace simclock::schedules {
namespace {

constexpr size_t kMostThreads = 48;
// Beside the links between workers, which follow the scenario's network.
constexpr size_t kMostConnections = 24;

TEST(AgentCounts, ARecoveryTakesFewThreadsAndConnectionsAtAnySize) {
  for (const size_t hosts : {8, 24, 48}) {
    for_each_seed(1, [&](uint64_t) {
      Schedule schedule(hosts, hosts);
      schedule.guests.count = 4 * hosts;
      schedule.guests.intervals = 8;
      schedule.guests.gate = records::start_of(5);
      schedule.settings.checkpoint_every = 1ms;
      // A rehearsal would have links of its own.
      schedule.settings.host_timeout = 20s;
      Command& run = schedule.run();
      schedule.run_until([&] { return run.summary.checkpoint_ns > 0; });
      // All workers are restored then. Ones that were kept for a replay would have links of their own too.
      schedule.world.kill(*run.process);
      schedule.kill_agent(1);
      schedule.run_for(1s);
      schedule.guests.gate = kNever;
      schedule.expect_saved_to_the_end(schedule.resume(&run.machine));
      EXPECT_GE(schedule.guests.restores, hosts - 1);
      size_t threads = 0;
      size_t connections = 0;
      for (const Process* agent : schedule.agents) {
        threads = std::max(threads, agent->threads.most);
        connections = std::max(connections, agent->connections.most - schedule.guests.most_links[agent]);
      }
      std::cout << hosts << " hosts: " << threads << " threads, " << connections << " connections\n";
      EXPECT_LE(threads, kMostThreads);
      EXPECT_LE(connections, kMostConnections);
    });
  }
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
