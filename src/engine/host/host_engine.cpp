#include "engine/host_engine.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <list>
#include <mutex>

#include "base/error.h"
#include "base/on_exit.h"
#include "base/serialize.h"
#include "engine/host/block_keeper.h"
#include "engine/host/program_copier.h"
#include "engine/host/relay_thread.h"
#include "engine/host/worker_process.h"

namespace simclock::engine {
namespace {

size_t workers_beside(const HostJob& job) {
  return job.plan.shares_memory ? job.plan.workers.size()
                                : std::ranges::count(job.plan.workers, job.host, &WorkerSummary::host);
}

FileDescriptor file_for_workers(const std::string& contents) {
  FileDescriptor file(check_call(memfd_create("simclock-job", MFD_CLOEXEC), "cannot hand the job to the workers"));
  file.write_all(as_view(contents));
  return file;
}

// What lasts only as long as a plan.
struct Sitting {
  Sitting(const HostJob& job, const std::optional<MemoryAddress>& shared)
      : began_at(job.restore ? job.restore->at : kStart),
        stop_at(job.stop_at),
        descriptors(shared ? Exchange::open(*shared) : Exchange::create(job.plan, job.host, job.cpus)),
        exchange(job.plan, job.host, descriptors) {}

  Instant began_at;
  Instant stop_at;
  Exchange::Descriptors descriptors;
  Exchange exchange;
  std::map<WorkerId, Instant> reported_clocks;
  std::vector<GuestId> guests;
};

}  // namespace

std::set<uint32_t> peers_of(const Plan& plan, uint32_t host) {
  std::set<uint32_t> peers = HostTree::branches_of(plan, host);
  peers.merge(std::set(plan.neighbours.at(host)));
  return peers;
}

struct HostEngine::State {
  State(const HostJob& job, std::function<void(EngineEvent)> on_event)
      : on_event(std::move(on_event)),
        world_file(file_for_workers(encode(job.scenario) + encode(job.bundle_folder) + encode(job.scratch_folder) +
                                    encode(job.traced_guests))),
        blocks(job, workers_beside(job), this->on_event) {}

  void order(const WorkerCommand& order) {
    const std::lock_guard lock(ordering);
    for (WorkerProcess& process : processes) {
      const LocalIndex local_index = exchange().local_index_of(process.worker());
      process.send(order);
      ++exchange().desk(local_index).orders;
      exchange().call(local_index);
    }
  }

  // A packet sets a quiet worker's apparent clock back to where it began to rest, though the run is still as far.
  Instant furthest_clock(WorkerId worker) {
    const std::lock_guard lock(reporting);
    Instant& furthest = sitting->reported_clocks.try_emplace(worker, sitting->began_at).first->second;
    // A skip or a promise shows an instant before the worker is there, and a run is stopped once it seems to be.
    const bool is_short_of_stop =
        sitting->stop_at < kNever && exchange().board(worker).outlook().clock < sitting->stop_at;
    const Instant latest = is_short_of_stop ? sitting->stop_at - 1ns : kNever;
    return furthest = std::max(furthest, std::min(exchange().apparent_clock(worker), latest));
  }

  // A retiring worker only gives blocks up, so another may write in its name.
  uint32_t free_writer(const std::list<WorkerProcess>& others) const {
    uint32_t writer = 0;
    while (std::ranges::count(processes, writer, &WorkerProcess::writer) > 0 ||
           std::ranges::count(others, writer, &WorkerProcess::writer) > 0) {
      ++writer;
    }
    return writer;
  }

  Exchange& exchange() { return sitting->exchange; }

  std::function<void(EngineEvent)> on_event;
  FileDescriptor world_file;
  std::unique_ptr<Sitting> sitting;
  std::mutex ordering;
  std::mutex reporting;
  std::mutex staffing;  // For changes to the two lists of processes, which any thread may kill.
  std::optional<ProgramCopier> copier;
  WritingCores writing_cores;
  BlockKeeper blocks;
  CountedStore counted{blocks.store().room()};
  std::list<WorkerProcess> processes;
  std::list<WorkerProcess> retiring;
  std::optional<RelayThread> relay;
};

HostEngine::HostEngine(const HostJob& job, std::map<uint32_t, std::unique_ptr<PeerLink>> peers,
                       std::function<void(EngineEvent)> on_event, const std::optional<MemoryAddress>& shared)
    : state_(std::make_unique<State>(job, std::move(on_event))) {
  if (std::ranges::count(job.scenario.guests, scenario::GuestKind::kProcess, &scenario::Guest::kind) > 0) {
    state_->copier.emplace(job);
  }
  take_plan(job, {}, std::move(peers), shared);
}

void HostEngine::leave_plan() {
  state_->relay.reset();
  state_->order({WorkerCommand::Kind::kLeavePlan});
}

void HostEngine::take_plan(const HostJob& job, const Heirs& heirs, std::map<uint32_t, std::unique_ptr<PeerLink>> peers,
                           const std::optional<MemoryAddress>& shared) {
  State& state = *state_;
  const std::scoped_lock lock(state.staffing);
  state.sitting = std::make_unique<Sitting>(job, shared);
  Exchange& exchange = state.exchange();
  const FileDescriptor job_file = file_for_workers(encode(job));
  state.writing_cores.divide(job.spare_cores, exchange.local_workers().size());
  if (job.restore) {
    state.blocks.note_restore(*job.restore);
  }
  std::list<WorkerProcess> earlier = std::exchange(state.processes, {});
  const OnExit retire([&] { state.retiring.splice(state.retiring.end(), earlier); });
  for (auto next = earlier.begin(); next != earlier.end();) {
    const auto is_its_heir = [&](const auto& heir) {
      return job.plan.workers[heir.first].host == job.host && heir.second == next->worker();
    };
    const bool has_heir = std::ranges::any_of(heirs, is_its_heir);
    if (const auto process = next++; !has_heir) {
      process->post(std::nullopt, job_file, state.sitting->descriptors);
      state.retiring.splice(state.retiring.end(), earlier, process);
    }
  }
  if (!state.blocks.store().admit_writers(exchange.local_workers().size())) {
    state.on_event(Broken{Broken::Cause::kReplayDiffers, "its store of blocks cannot serve so many more workers"});
    return;
  }
  for (const WorkerId worker : exchange.local_workers()) {
    if (job.plan.workers[worker].host != job.host) {
      continue;
    }
    exchange.desk(exchange.local_index_of(worker)).permitted_until = job.permitted_until;
    std::ranges::copy(job.plan.workers[worker].guests, std::back_inserter(state.sitting->guests));
    if (const auto heir = heirs.find(worker); heir != heirs.end()) {
      const auto process = std::ranges::find(earlier, heir->second, &WorkerProcess::worker);
      ensure(process != earlier.end(), "a worker was to take over a process that its host does not have");
      state.processes.splice(state.processes.end(), earlier, process);
    } else {
      state.processes.emplace_back(job.worker_program, worker, state.free_writer(earlier), state.world_file,
                                   std::make_unique<Spool>(state.writing_cores, state.blocks), state.on_event);
    }
    state.processes.back().post(worker, job_file, state.sitting->descriptors);
  }
  if (!peers.empty() && !state.processes.empty()) {
    state.relay.emplace(job, exchange, state.sitting->descriptors.relay_bell, std::move(peers), state.on_event);
  }
}

HostEngine::~HostEngine() { kill_workers(); }

void HostEngine::kill_workers() {
  const std::scoped_lock lock(state_->staffing);
  std::ranges::for_each(state_->processes, &WorkerProcess::kill);
  std::ranges::for_each(state_->retiring, &WorkerProcess::kill);
  state_->blocks.abandon();
}

std::filesystem::path HostEngine::give_up_blocks() {
  state_->blocks.abandon();
  return state_->blocks.store().folder();
}

MemoryAddress HostEngine::memory_address() const {
  struct stat status {};
  const int memory = state_->sitting->descriptors.memory.get();
  fstat(memory, &status);
  return {getpid(), memory, status.st_ino};
}

CoreScheduler HostEngine::core_scheduler() { return state_->exchange().core_scheduler(); }

void HostEngine::request_hold() { state_->order({WorkerCommand::Kind::kHold}); }

void HostEngine::checkpoint(network::CheckpointNumber number, Instant at, const std::filesystem::path& folder,
                            Instant committed, uint64_t spare_bytes) {
  state_->blocks.begin_checkpoint(committed);
  state_->order({WorkerCommand::Kind::kCheckpoint, at, folder.string(), committed,
                 spare_bytes / std::max<size_t>(state_->processes.size(), 1), number});
}

void HostEngine::forget_before(network::CheckpointNumber committed) {
  if (state_->relay) {
    state_->relay->forget_before(committed);
  }
}

void HostEngine::note_pieces(Instant committed, const std::vector<std::string>& paths) {
  state_->blocks.note_committed(committed, paths);
}

void HostEngine::expect_state(uint64_t memory_bytes, const std::function<uint64_t()>& spare_bytes) {
  const size_t count = state_->processes.size();
  for (const WorkerProcess& process : state_->processes) {
    process.spool().expect_state(memory_bytes / count, [&] { return spare_bytes() / count; });
  }
}

void HostEngine::feed(uint32_t peer, std::unique_ptr<PeerLink> link, network::CheckpointNumber since) {
  if (state_->relay) {
    state_->relay->feed(peer, std::move(link), since);
  }
}

bool HostEngine::give_up_spare_memory() {
  const bool kept_traffic = state_->relay && state_->relay->give_up_kept_traffic();
  return std::ranges::count_if(state_->processes, &Spool::give_up_memory, &WorkerProcess::spool) > 0 || kept_traffic;
}

void HostEngine::release() {
  if (state_->relay) {
    state_->relay->let_speak();
  }
  state_->order({WorkerCommand::Kind::kRelease});
}

void HostEngine::permit(Instant until, bool replaces) {
  const std::lock_guard lock(state_->ordering);
  for (const WorkerProcess& process : state_->processes) {
    const LocalIndex local_index = state_->exchange().local_index_of(process.worker());
    std::atomic<Instant>& permitted = state_->exchange().desk(local_index).permitted_until;
    permitted = replaces ? until : std::max(permitted.load(), until);
    state_->exchange().call(local_index);
  }
}

void HostEngine::expect_beats() {
  if (state_->relay) {
    state_->relay->expect_beats();
  }
}

std::vector<Pulse> HostEngine::take_pulses() {
  Exchange& exchange = state_->exchange();
  if (const std::scoped_lock lock(state_->staffing); !state_->retiring.empty()) {
    state_->retiring.remove_if(std::mem_fn(&WorkerProcess::has_retired));
  }
  std::vector<Pulse> pulses;
  for (const WorkerProcess& process : state_->processes) {
    if (process.is_listened_to()) {
      pulses.push_back(
          {process.worker(), process.pid(), exchange.desk(exchange.local_index_of(process.worker())).pulse.load()});
    }
  }
  if (state_->relay && state_->relay->thread_id() != 0) {
    pulses.push_back({std::nullopt, state_->relay->thread_id(), exchange.desk(exchange.relay()).pulse.load()});
    exchange.call(exchange.relay());
  }
  return pulses;
}

std::vector<TracedCall> HostEngine::last_calls(uint32_t worker, GuestId guest) const {
  return state_->exchange().call_ring(state_->exchange().local_index_of(worker)).of(guest);
}

std::map<GuestId, uint64_t> HostEngine::bytes_in_blocks() const {
  std::map<GuestId, uint64_t> bytes;
  for (const GuestId guest : state_->sitting->guests) {
    bytes[guest] = state_->blocks.store().bytes_owned_by(guest);
  }
  return bytes;
}

HostProgress HostEngine::progress() const {
  Exchange& exchange = state_->exchange();
  HostProgress progress{.messages_sent = state_->relay ? state_->relay->messages_sent() : 0};
  const bool tells_other_hosts = exchange.local_workers().size() > state_->processes.size();
  for (const WorkerProcess& process : state_->processes) {
    const WorkerId worker = process.worker();
    const Desk& desk = exchange.desk(exchange.local_index_of(worker));
    progress.messages_sent += tells_other_hosts ? desk.stops.load() : 0;
    const Instant clock = state_->furthest_clock(worker);
    const WorkerId waiting_for = desk.waiting_for.load();
    const GuestId running = desk.running.load();
    const GuestId creeping = desk.creeping.load();
    progress.workers.push_back({
        .worker = worker,
        .clock = std::min({clock, desk.end.load(), desk.permitted_until.load()}),
        .packets_sent = desk.packets_sent.load(),
        .waited = desk.waited.load(),
        .spun = desk.spun.load(),
        .waiting_for = waiting_for == kNoWorker || waiting_for == worker ? std::nullopt : std::optional(waiting_for),
        .running = running == Desk::kNoGuest ? std::nullopt : std::optional(running),
        .grants = desk.grants.load(),
        .pulse = desk.pulse.load(),
        .creeping = creeping == Desk::kNoGuest ? std::nullopt : std::optional(creeping),
        .crept_for = desk.crept_for.load(),
        .host_delays = desk.host_delays.load(),
        .task = waiting_for == worker ? Task::kCoordinator : process.task(),
        .computed = Duration(desk.computed_ns.load()),
        .guests_yet_to_start = desk.guests_yet_to_start.load(),
    });
  }
  return progress;
}

}  // namespace simclock::engine
