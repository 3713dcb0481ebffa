#include "engine/host/worker_main.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>

#include "base/common_heap.h"
#include "base/error.h"
#include "base/serialize.h"
#include "base/sparse_memory.h"
#include "blocks/keeper.h"
#include "engine/host/shared_task.h"
#include "engine/host/worker_launch.h"
#include "engine/worker/worker.h"
#include "guest/listings.h"

namespace simclock::engine {
namespace {

class SocketLine final : public AgentLine {
 public:
  void report(const EngineEvent& event) override { write_frame(socket_, encode(event)); }
  WorkerCommand next_order() override { return decode<WorkerCommand>(read_frame(socket_)); }
  MutableByteView spool() override { return spool_; }

  void map_spool() {
    void* start = mmap(nullptr, SpoolSlots::kMostBytes, PROT_READ | PROT_WRITE, MAP_SHARED,
                       FileDescriptor(kSpoolMemory).get(), 0);
    if (start == MAP_FAILED) {
      throw InputError(cause_of_refused_memory());
    }
    for (const int advice : {MADV_DONTFORK, MADV_DONTDUMP}) {
      madvise(start, SpoolSlots::kMostBytes, advice);
    }
    spool_ = {static_cast<uint8_t*>(start), SpoolSlots::kMostBytes};
  }

 private:
  FileDescriptor socket_{kAgentSocket};
  MutableByteView spool_;
};

// Processes that free gigabytes at once mostly spin on one lock of Linux's, and stall the agent too. A lock on a file
// goes only after its process's memory has.
void await_turn_to_exit(const FileDescriptor& common_file, LocalIndex worker) {
  constexpr LocalIndex kExitsAtOnce = 4;
  const struct flock turn { .l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = worker % kExitsAtOnce, .l_len = 1 };
  fcntl(common_file.get(), F_SETLKW, &turn);
}

HostJob decode_job(std::istream& encoded) {
  HostJob job;
  cereal::BinaryInputArchive{encoded}(job);
  return job;
}

// All that is as large as the scenario, and the same for each of a host's workers.
struct Common {
  explicit Common(std::istream& encoded)
      : job(decode_job(encoded)),
        world(std::move(job.scenario), {job.bundle_folder, job.scratch_folder}, job.traced_guests),
        layout(world.scenario(), job.plan, job.host) {}

  HostJob job;
  guest::World world;
  HostLayout layout;
};

const Common& read_job() {
  std::ifstream encoded(fmt::format("/proc/self/fd/{}", int{kJobFile}));
  return CommonHeap::make_once<Common>(FileDescriptor(kJobFile), [&] { return Common(encoded); });
}

void begin_step_log(const HostJob& job, const Lookaheads& lookaheads, WorkerId id) {
  workers_steps.open(fmt::format("worker{}", id), job.host, job.restore ? job.restore->at : kStart);
  for (WorkerId other = 0; other < job.plan.workers.size(); ++other) {
    workers_steps.add(Step::Kind::kLookahead, other, lookaheads.between(other, id).least().count());
  }
}

[[noreturn]] void simulate(WorkerId id, AgentLine& agent, const PrepareGuests& prepare_guests) {
  const SharedTask task{FileDescriptor(kTaskMemory)};
  current_task = &task.cell();
  const auto& [job, world, layout] = read_job();
  const Exchange::Descriptors descriptors{FileDescriptor(kExchangeMemory), FileDescriptor(kRelayBell)};
  Exchange exchange(job.plan, job.host, descriptors);
  exchange.core_scheduler().join(exchange.local_index_of(id));
  raise_descriptor_limit();

  const blocks::Store store(FileDescriptor(kBlockMemory), exchange.local_index_of(id));
  blocks::set_host_store(store);
  guest::set_world(world);
  guest::listings::prepare();
  guest::sightings::prepare();
  for (const auto& [kind, path, answer] : job.known_answers) {
    guest::sightings::remember(kind, path, answer, false);
  }
  const GuestFactory make_guest = prepare_guests();
  Worker worker({world, job.plan, layout, id, job.restore, job.hold_at, job.stop_at, job.replays_from.value_or(0)},
                exchange, agent, make_guest);
  malloc_trim(0);
  begin_step_log(job, layout.lookahead, id);
  *current_task = Task::kKeepingStep;
  worker.run();
  *current_task = Task::kFinishing;
  exchange.core_scheduler().leave(exchange.local_index_of(id));
  await_turn_to_exit(descriptors.memory, exchange.local_index_of(id));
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
    agent.map_spool();
    simulate(std::stoul(arguments[1]), agent, prepare_guests);
  } catch (const InputError& error) {
    agent.report(Broken{Broken::Cause::kHostUnfit, error.what()});
  } catch (const blocks::Keeper::FillsDisk&) {
    agent.report(Broken{Broken::Cause::kGuestsFillDisk, "its disk has no room for the files that its guests leave"});
  } catch (const std::exception& error) {
    agent.report(Broken{Broken::Cause::kWorkerDied, error.what()});
  }
  _exit(1);
}

}  // namespace simclock::engine
