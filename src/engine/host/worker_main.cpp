#include "engine/host/worker_main.h"

#include <fmt/core.h>
#include <malloc.h>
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

[[noreturn]] void run_shard(ShardId id, AgentLine& agent, const PrepareGuests& prepare_guests) {
  auto job = decode<HostJob>(read_file(fmt::format("/proc/self/fd/{}", kJobFile)));
  const Exchange::Descriptors descriptors{FileDescriptor(kExchangeMemory), FileDescriptor(kRelayBell)};
  Exchange exchange(job.plan, job.host, descriptors);
  exchange.rota().join(exchange.party_of(id));
  raise_descriptor_limit();

  guest::World world(std::move(job.scenario), {job.bundle_folder, job.scratch_folder}, job.traced_guests,
                     {job.counted_sites});
  guest::set_world(world);
  guest::sightings::prepare();
  for (const auto& [kind, path, answer] : std::exchange(job.known_answers, {})) {
    guest::sightings::remember(kind, path, answer, false);
  }
  const GuestFactory make_guest = prepare_guests([&] {
    std::exchange(job, {});
    world.forget_network();
    malloc_trim(0);
  });
  auto layout = decode<Layout>(std::exchange(job.plan.details, {}));
  Shard shard({world, job.plan, layout, id, job.restore, job.hold_at}, exchange, agent, make_guest);
  // The shard has compiled its share.
  layout.routes = {};
  malloc_trim(0);
  shard.run();
  exchange.rota().leave(exchange.party_of(id));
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
  } catch (const guest::CountingNeeded& need) {
    agent.report(Broken{.cause = Broken::Cause::kCountingNeeded, .reason = need.what(), .site = need.site});
  } catch (const InputError& error) {
    agent.report(Broken{Broken::Cause::kHostUnfit, error.what()});
  } catch (const std::exception& error) {
    agent.report(Broken{Broken::Cause::kWorkerDied, error.what()});
  }
  _exit(1);
}

}  // namespace simclock::engine
