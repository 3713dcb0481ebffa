#include "engine/host_engine.h"

#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <list>
#include <mutex>

#include "base/error.h"
#include "base/serialize.h"
#include "engine/host/block_keeper.h"
#include "engine/host/program_copier.h"
#include "engine/host/relay_thread.h"
#include "engine/host/worker_process.h"

namespace simclock::engine {
namespace {

CoreScheduler::Sharing sharing_for(const HostJob& job) {
  const ptrdiff_t processes = job.plan.shares_memory
                                  ? std::ssize(job.plan.workers)
                                  : std::ranges::count(job.plan.workers, job.host, &WorkerSummary::host);
  return processes <= std::ssize(job.cpus) || can_change_cores(job.scenario) ? CoreScheduler::Sharing::kPinned
                                                                             : CoreScheduler::Sharing::kByTheHost;
}

}  // namespace

bool can_change_cores(const scenario::Scenario& scenario) {
  return std::ranges::count(scenario.guests, scenario::GuestKind::kVm, &scenario::Guest::kind) == 0;
}

std::set<uint32_t> peers_of(const Plan& plan, uint32_t host) {
  std::set<uint32_t> peers = HostTree::branches_of(plan, host);
  peers.merge(std::set(plan.neighbours.at(host)));
  return peers;
}

struct HostEngine::State {
  State(const HostJob& job, std::function<void(EngineEvent)> on_event, const std::optional<MemoryAddress>& shared)
      : on_event(std::move(on_event)),
        began_at(job.restore ? job.restore->at : kStart),
        descriptors(shared ? Exchange::open(*shared)
                           : Exchange::create(job.plan, job.host, job.cpus, sharing_for(job))),
        exchange(job.plan, job.host, descriptors),
        writing_cores(job.spare_cores, exchange.local_workers().size()),
        blocks(job, exchange.local_workers().size(), this->on_event) {}

  void order(const WorkerCommand& order) {
    const std::lock_guard lock(ordering);
    for (WorkerProcess& process : processes) {
      const LocalIndex local_index = exchange.local_index_of(process.worker());
      process.send(order);
      ++exchange.desk(local_index).orders;
      exchange.call(local_index);
    }
  }

  // A packet sets a quiet worker's apparent clock back to where it began to rest, though the run is still as far.
  Instant furthest_clock(WorkerId worker) {
    const std::lock_guard lock(reporting);
    Instant& furthest = reported_clocks.try_emplace(worker, began_at).first->second;
    return furthest = std::max(furthest, exchange.apparent_clock(worker));
  }

  std::function<void(EngineEvent)> on_event;
  Instant began_at;
  Exchange::Descriptors descriptors;
  Exchange exchange;
  std::mutex ordering;
  std::mutex reporting;
  std::map<WorkerId, Instant> reported_clocks;
  std::optional<ProgramCopier> copier;
  WritingCores writing_cores;
  BlockKeeper blocks;
  std::vector<GuestId> guests;
  std::list<Spool> spools;
  std::list<WorkerProcess> processes;
  std::optional<RelayThread> relay;
};

HostEngine::HostEngine(const HostJob& job, std::map<uint32_t, std::unique_ptr<PeerLink>> peers,
                       std::function<void(EngineEvent)> on_event, const std::optional<MemoryAddress>& shared)
    : state_(std::make_unique<State>(job, std::move(on_event), shared)) {
  const FileDescriptor job_file(memfd_create("simclock-job", MFD_CLOEXEC));
  if (!job_file) {
    throw_errno("cannot hand the job to the workers");
  }
  job_file.write_all(as_view(encode(job)));
  if (std::ranges::count(job.scenario.guests, scenario::GuestKind::kProcess, &scenario::Guest::kind) > 0) {
    state_->copier.emplace(job);
  }
  for (const WorkerId worker : state_->exchange.local_workers()) {
    if (job.plan.workers[worker].host == job.host) {
      state_->exchange.desk(state_->exchange.local_index_of(worker)).permitted_until = job.permitted_until;
      std::ranges::copy(job.plan.workers[worker].guests, std::back_inserter(state_->guests));
      state_->processes.emplace_back(
          job.worker_program, worker, job_file, state_->descriptors,
          state_->spools.emplace_back(state_->writing_cores, state_->blocks, job.scratch_folder), state_->on_event);
    }
  }
  if (!peers.empty() && !state_->processes.empty()) {
    state_->relay.emplace(job, state_->exchange, state_->descriptors.relay_bell, std::move(peers), state_->on_event);
  }
}

HostEngine::~HostEngine() { kill_workers(); }

void HostEngine::kill_workers() {
  for (WorkerProcess& process : state_->processes) {
    process.kill();
  }
  state_->blocks.abandon();
}

MemoryAddress HostEngine::memory_address() const {
  struct stat status {};
  fstat(state_->descriptors.memory.get(), &status);
  return {getpid(), state_->descriptors.memory.get(), status.st_ino};
}

CoreScheduler HostEngine::core_scheduler() { return state_->exchange.core_scheduler(); }

void HostEngine::request_hold() { state_->order({WorkerCommand::Kind::kHold}); }

void HostEngine::checkpoint(network::CheckpointNumber number, Instant at, const std::filesystem::path& folder,
                            Instant committed, uint64_t spare_bytes) {
  state_->blocks.begin_checkpoint(committed);
  state_->order({WorkerCommand::Kind::kCheckpoint, at, folder.string(), committed,
                 spare_bytes / std::max<size_t>(state_->spools.size(), 1), number});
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
  const size_t count = state_->spools.size();
  for (Spool& spool : state_->spools) {
    spool.expect_state(memory_bytes / count, [&] { return spare_bytes() / count; });
  }
}

void HostEngine::feed(uint32_t peer, std::unique_ptr<PeerLink> link, network::CheckpointNumber since) {
  if (state_->relay) {
    state_->relay->feed(peer, std::move(link), since);
  }
}

bool HostEngine::give_up_spare_memory() {
  const bool kept_traffic = state_->relay && state_->relay->give_up_kept_traffic();
  return std::ranges::count_if(state_->spools, &Spool::give_up_memory) > 0 || kept_traffic;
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
    const LocalIndex local_index = state_->exchange.local_index_of(process.worker());
    std::atomic<Instant>& permitted = state_->exchange.desk(local_index).permitted_until;
    permitted = replaces ? until : std::max(permitted.load(), until);
    state_->exchange.call(local_index);
  }
}

void HostEngine::expect_beats() {
  if (state_->relay) {
    state_->relay->expect_beats();
  }
}

std::vector<Pulse> HostEngine::take_pulses() {
  Exchange& exchange = state_->exchange;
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
  return state_->exchange.call_ring(state_->exchange.local_index_of(worker)).of(guest);
}

std::map<GuestId, uint64_t> HostEngine::bytes_in_blocks() const {
  std::map<GuestId, uint64_t> bytes;
  for (const GuestId guest : state_->guests) {
    bytes[guest] = state_->blocks.store().bytes_owned_by(guest);
  }
  return bytes;
}

HostProgress HostEngine::progress() const {
  Exchange& exchange = state_->exchange;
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
    });
  }
  return progress;
}

}  // namespace simclock::engine
