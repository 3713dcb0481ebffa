#include "engine/host/worker_main.h"

#include <fmt/core.h>
#include <malloc.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/error.h"
#include "base/serialize.h"
#include "engine/host/worker_launch.h"
#include "engine/shard/shard.h"

namespace simclock::engine {
namespace {

class SocketLine final : public AgentLine {
 public:
  void report(const EngineEvent& event) override { write_frame(socket_, encode(event)); }
  Order next_order() override { return decode<Order>(read_frame(socket_)); }

 private:
  FileDescriptor socket_{kAgentSocket};
};

// Returns whether the worker has a core to itself. Otherwise the host's scheduler shares the cores out.
bool take_core(const std::vector<int>& cpus, Party worker, size_t workers) {
  const bool own_core = cpus.size() >= workers;
  if (!own_core && !cpus.empty()) {
    // A worker that wakes should not push another off a warm core. Among strangers, though, it would wait too long.
    const sched_param no_priority{};
    sched_setscheduler(0, SCHED_BATCH, &no_priority);
  }
  cpu_set_t allowed{};
  for (const int cpu : own_core ? std::span(cpus).subspan(worker, 1) : std::span(cpus)) {
    CPU_SET(cpu, &allowed);
  }
  return !cpus.empty() && sched_setaffinity(0, sizeof allowed, &allowed) == 0 && own_core;
}

void allow_all_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

[[noreturn]] void run_shard(ShardId id, AgentLine& agent, const PrepareGuests& prepare_guests) {
  auto job = decode<HostJob>(read_file(fmt::format("/proc/self/fd/{}", kJobFile)));
  const Exchange::Descriptors descriptors{FileDescriptor(kExchangeMemory), FileDescriptor(kRelayBell)};
  Exchange exchange(job.plan, job.host, descriptors);
  const bool own_core = take_core(job.cpus, exchange.party_of(id), exchange.local_shards().size());
  allow_all_descriptors();

  guest::World world(std::move(job.scenario), {job.bundle_folder, job.scratch_folder}, job.traced_guests);
  guest::set_world(world);
  const GuestFactory make_guest = prepare_guests([&] {
    std::exchange(job, {});
    world.forget_network();
    malloc_trim(0);
  });
  auto layout = decode<Layout>(std::exchange(job.plan.details, {}));
  Shard shard({world, job.plan, layout, id, job.restore, own_core}, exchange, agent, make_guest);
  // The shard has compiled its share.
  layout.routes = {};
  malloc_trim(0);
  shard.run();
  // Taking the guests apart would only keep the user waiting.
  _exit(0);
}

}  // namespace

void run_worker(int argument_count, char** arguments, const PrepareGuests& prepare_guests) {
  if (argument_count != 2) {
    fmt::print(stderr, "This program is started by simclock's agents.\n");
    _exit(2);
  }
  SocketLine agent;
  try {
    run_shard(std::stoul(arguments[1]), agent, prepare_guests);
  } catch (const InputError& error) {
    agent.report(Broken{Broken::Cause::kHostUnfit, error.what()});
  } catch (const std::exception& error) {
    agent.report(Broken{Broken::Cause::kWorkerDied, error.what()});
  }
  _exit(1);
}

}  // namespace simclock::engine
