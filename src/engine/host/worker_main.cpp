#include "engine/host/worker_main.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <malloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <unistd.h>

#include <fstream>

#include "base/common_heap.h"
#include "base/disk_reserve.h"
#include "base/error.h"
#include "base/on_exit.h"
#include "base/serialize.h"
#include "base/sparse_memory.h"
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
  Posting next_posting() { return decode<Posting>(read_frame(socket_)); }
  std::array<FileDescriptor, kPlanDescriptors> plans_descriptors() { return receive_descriptors(socket_); }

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

std::ifstream stream_of(int descriptor) { return std::ifstream(fmt::format("/proc/self/fd/{}", descriptor)); }

// These two are as large as the scenario, and the same for each of a host's workers.
const guest::World& read_world() {
  std::ifstream encoded = stream_of(kWorldFile);
  return CommonHeap::make_once<guest::World>(CommonHeap::Part::kLasting, FileDescriptor(kWorldFile), [&] {
    HostJob job;
    cereal::BinaryInputArchive{encoded}(job.scenario, job.bundle_folder, job.scratch_folder, job.traced_guests);
    return guest::World(std::move(job.scenario), {job.bundle_folder, job.scratch_folder}, job.traced_guests);
  });
}

HostJob decode_job(std::istream& encoded) {
  HostJob job;
  cereal::BinaryInputArchive{encoded}(job);
  return job;
}

struct LaidOutJob {
  LaidOutJob(const guest::World& world, std::istream& encoded)
      : job(decode_job(encoded)), layout(world.scenario(), job.plan, job.host) {}

  HostJob job;
  HostLayout layout;
};

const LaidOutJob& read_job(const guest::World& world, FileDescriptor&& given) {
  const FileDescriptor file = std::move(given);
  std::ifstream encoded = stream_of(file.get());
  return CommonHeap::make_once<LaidOutJob>(CommonHeap::Part::kPassing, file,
                                           [&] { return LaidOutJob(world, encoded); });
}

// A guest that goes from one of a host's workers to another must have left the first, whose memory and folder it takes.
void set_custody(const FileDescriptor& common_file, GuestId guest, short lock) {
  const struct flock custody { .l_type = lock, .l_whence = SEEK_SET, .l_start = guest, .l_len = 1 };
  check_call(TEMP_FAILURE_RETRY(fcntl(common_file.get(), F_OFD_SETLKW, &custody)), "cannot take over a guest");
}

void keep_only(std::span<const GuestId> staying, Residents& residents, const FileDescriptor& common_file) {
  for (auto next = residents.guests.begin(); next != residents.guests.end();) {
    if (const GuestId guest = next++->first; std::ranges::count(staying, guest) == 0) {
      residents.guests.erase(guest);
      residents.images.pages.erase(guest);
      set_custody(common_file, guest, F_UNLCK);
    }
  }
}

void begin_step_log(const HostJob& job, const Lookaheads& lookaheads, WorkerId id) {
  workers_steps.open(fmt::format("worker{}", id), job.host, job.restore ? job.restore->at : kStart);
  for (WorkerId other = 0; other < job.plan.workers.size(); ++other) {
    workers_steps.add(Step::Kind::kLookahead, other, lookaheads.between(other, id).least().count());
  }
}

cpu_set_t own_cores() {
  cpu_set_t cores{};
  sched_getaffinity(0, sizeof cores, &cores);
  return cores;
}

void learn_answers(const HostJob& job) {
  for (const auto& [kind, path, answer] : job.known_answers) {
    if (guest::sightings::recall(kind, path) != answer) {
      guest::sightings::remember(kind, path, answer, false);
    }
  }
}

[[noreturn]] void simulate(SocketLine& agent, const PrepareGuests& prepare_guests) {
  const SharedTask task{FileDescriptor(kTaskMemory)};
  current_task = &task.cell();
  const guest::World& world = read_world();
  raise_descriptor_limit();
  const cpu_set_t all_cores = own_cores();
  const auto custody = FileDescriptor::open(fmt::format("/proc/self/fd/{}", int{kBlockMemory}), O_RDWR);
  Posting posting = agent.next_posting();
  const blocks::Store store(FileDescriptor(kBlockMemory), posting.writer);
  blocks::set_host_store(store);
  guest::set_world(world);
  guest::listings::prepare();
  guest::sightings::prepare();
  GuestFactory make_guest;
  Residents residents;
  for (; posting.worker; posting = agent.next_posting()) {
    const WorkerId id = *posting.worker;
    auto given = agent.plans_descriptors();
    const auto& [job, layout] = read_job(world, std::move(given[kJobFile]));
    const Exchange::Descriptors descriptors{std::move(given[kExchangeMemory]), std::move(given[kRelayBell])};
    const OnExit drop_job([] { CommonHeap::drop(CommonHeap::Part::kPassing); });
    Exchange exchange(job.plan, job.host, descriptors);
    exchange.core_scheduler().join(exchange.local_index_of(id));
    keep_only(job.plan.workers[id].guests, residents, custody);
    std::ranges::for_each(job.plan.workers[id].guests, [&](GuestId guest) { set_custody(custody, guest, F_WRLCK); });
    learn_answers(job);
    make_guest = make_guest ? make_guest : prepare_guests();
    Worker worker({world, job.plan, layout, id, job.restore, job.hold_at, job.stop_at, job.replays_from.value_or(0),
                   job.abridged_until},
                  exchange, agent, make_guest, residents);
    malloc_trim(0);
    begin_step_log(job, layout.lookahead, id);
    *current_task = Task::kKeepingStep;
    const Worker::Ending ending = worker.run();
    exchange.core_scheduler().leave(exchange.local_index_of(id));
    if (ending == Worker::Ending::kFinished) {
      *current_task = Task::kFinishing;
      await_turn_to_exit(descriptors.memory, exchange.local_index_of(id));
      // Taking the guests apart would only keep the user waiting.
      _exit(0);
    }
    *current_task = Task::kStarting;
    sched_setaffinity(0, sizeof all_cores, &all_cores);
  }
  // Their blocks are in a store that others go on using.
  keep_only({}, residents, custody);
  _exit(0);
}

}  // namespace

void run_worker(int argument_count, char** /*arguments*/, const PrepareGuests& prepare_guests) {
  if (argument_count != 2) {
    fmt::print(stderr, "This program is started by simclock's agents.\n");
    _exit(2);
  }
  SocketLine agent;
  try {
    agent.map_spool();
    simulate(agent, prepare_guests);
  } catch (const InputError& error) {
    agent.report(Broken{Broken::Cause::kHostUnfit, error.what()});
  } catch (const std::exception& error) {
    agent.report(is_lack_of_room(error) ? Broken::for_lack_of_room(error, "for its guests' files")
                                        : Broken{Broken::Cause::kWorkerDied, error.what()});
  }
  _exit(1);
}

}  // namespace simclock::engine
