#include "cluster/agent/runner.h"

#include <elf.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/cause.h"
#include "base/compression.h"
#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "base/on_exit.h"
#include "base/overloaded.h"
#include "cluster/agent/machine.h"
#include "cluster/agent/memory_gauge.h"
#include "cluster/agent/permit_forecast.h"
#include "cluster/agent/traits.h"
#include "records/format/interval.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kWorkFolder = "work";
constexpr const char* kNotFed = "a host could not send again what it had sent to the lost workers";
// Progress is told whenever the clock enters a new interval, which a fast run does every few milliseconds.
constexpr Duration kLookEvery = 4ms;
// Waking for that takes 1% of a core, which shows beside a lone worker.
constexpr Duration kLookAtOneSlowWorkerEvery = 12ms;
constexpr Duration kTellEvery = 100ms;
constexpr uint64_t kSpoolsInFreeMemory = 8;
// Of what is still free, so that any number of agents can share a machine.
constexpr uint64_t kKeptTrafficInFreeMemory = 3;
// Of what is free at the start.
constexpr uint64_t kKeptRecordsInFreeMemory = 64;
constexpr uint64_t kMostKeptRecords = 512 << 20;
constexpr uint64_t kReloggedInFreeDisk = 8;

uint64_t memory_for_spools() { return measure_capacity({}).memory_bytes / kSpoolsInFreeMemory; }

// A spool would double their memory, and spare their workers only a few hundredths of a second.
bool are_guests_light(const engine::Plan& plan, Share share, uint64_t memory_bytes) {
  constexpr uint64_t kBytesOfALightGuest = 512 << 10;
  uint64_t guests = 0;
  for (const engine::WorkerSummary& worker : plan.workers) {
    guests += worker.host == share ? worker.guests.size() : 0;
  }
  return memory_bytes < guests * kBytesOfALightGuest;
}

Instant slowest_clock(const engine::HostProgress& progress) {
  Instant slowest = kNever;
  for (const engine::WorkerProgress& worker : progress.workers) {
    slowest = std::min(slowest, worker.clock);
  }
  return slowest;
}

struct OtherProgram : std::runtime_error {
  using std::runtime_error::runtime_error;
};

bool is_program_or_library(const std::string& file) { return read_part(file, 0, SELFMAG) == ELFMAG; }

[[noreturn]] void refuse_program(const std::string& file) {
  throw OtherProgram(fmt::format("its {} differs from the one that the run uses", file));
}

// A package may have been upgraded, or simclock built again, since the host joined. Data is left to the workers, since
// a host needs only what its own guests read.
void check_unchanged(const Setup& setup, Fingerprints files) {
  if (build_id() != setup.build) {
    throw std::runtime_error("its build of simclock has changed since the run began");
  }
  if (const auto difference = compare_traits(measure_traits(), setup.traits)) {
    throw std::runtime_error(*difference);
  }
  std::erase_if(files, [](const auto& file) { return !is_program_or_library(file.first); });
  for (const auto& [file, fingerprint] : files) {
    if (fingerprint_of(file) != fingerprint) {
      refuse_program(file);
    }
  }
}

// Guests are held to these from the start, and the programs' copies can be made early.
ProgramWays require_programs(const Session& session) {
  ProgramWays ways = session.ways;
  for (const auto& [file, fingerprint] : session.setup->fingerprints) {
    if (!ways.add(file, fingerprint)) {
      refuse_program(file);
    }
  }
  return ways;
}

// The first host makes the memory, and tells each of the others where it is.
Hosts partners_in_memory(const engine::Plan& plan, HostId host) {
  Hosts hosts;
  for (const auto& [other, neighbours] : plan.neighbours) {
    hosts.insert(other);
  }
  const HostId maker = hosts.extract(hosts.begin()).value();
  return host == maker ? hosts : Hosts{maker};
}

}  // namespace

Runner::Runner(Workplace& workplace, Start start, Share share)
    : session_(workplace.assignment.session),
      store_(workplace.store),
      share_(share),
      start_(std::move(start)),
      scratch_(store_.folder() / kScratchFolder /
               (workplace.assignment.epoch.name() + (start_.replay ? "-" + std::to_string(share) : ""))),
      workers_(std::ranges::count(start_.plan.workers, share, &engine::WorkerSummary::host)),
      workplace_(&workplace),
      epoch_(workplace.assignment.epoch),
      is_replaying_(start_.replay.has_value()),
      homes_(start_.replay.value_or(Replay{}).homes),
      thread_([this](const std::stop_token& stop) {
        try {
          run(stop);
        } catch (const OtherProgram& error) {
          const std::scoped_lock lock(mutex_);
          give_up({Trouble::Kind::kOtherProgram, error.what()});
        } catch (const std::exception& error) {
          const std::scoped_lock lock(mutex_);
          give_up(
              is_lack_of_room(error) && workplace_ != nullptr
                  ? workplace_->stocktaker.trouble_for(error)
                  : Trouble{is_fault_of_disk(error) ? Trouble::Kind::kDisk : Trouble::Kind::kHost, cause_in(error)});
        }
      }) {}

void Runner::tell(decltype(Notice::body) notice) const {
  if (workplace_ != nullptr) {
    workplace_->tell(share_, std::move(notice));
  }
}

void Runner::give_up(Trouble trouble) {
  is_sound_ = false;
  tell(std::move(trouble));
}

bool Runner::leave() {
  const std::scoped_lock lock(mutex_);
  if (engine_ == nullptr || !is_sound_ || is_replaying_) {
    return false;
  }
  answers_for_nobody_ = answers_due_;
  const std::scoped_lock records_lock(records_mutex_);
  workplace_ = nullptr;
  return true;
}

bool Runner::move_to(Workplace& workplace, const Start& start) {
  const std::scoped_lock lock(mutex_);
  const std::scoped_lock records_lock(records_mutex_);
  const Replay replay = start.replay.value_or(Replay{});
  homes_ = replay.homes;
  for (const Share lost : replay.lost) {
    replaced_.insert(lost);
    on_trial_.erase(lost);
  }
  if (engine_ == nullptr || !is_sound_ || !std::ranges::includes(replaced_, out_of_reach_) ||
      !kept_.has_all_since(start.from.at)) {
    return false;
  }
  kept_.forget_before(start.from.at);
  // What is kept would be logged again as it is, and copied, where new workers would abridge it.
  if (start.abridged_until > start.from.at &&
      kept_.bytes() > room_for(RoomFor::kRecords, store_.folder()) / kReloggedInFreeDisk) {
    return false;
  }
  workplace_ = &workplace;
  epoch_ = workplace.assignment.epoch;
  workplace.stocktaker.note_guests(start_.plan, share_, scratch_ / kWorkFolder);
  workplace.stocktaker.note_images(image_bytes_);
  workplace.log.rely_on(bundle_);
  // These are in memory anyway, and the commit that would make room for them needs this thread.
  std::stop_source impatient;
  impatient.request_stop();
  kept_.begin_new_tapes([&](engine::Recorded each) { workplace.log.append(std::move(each), impatient.get_token()); });
  before_epoch_ = engine_->progress();
  if (std::exchange(rounds_, {}).current()) {
    engine_->release();
  }
  if (finished_ == workers_) {
    tell(Done{outcome_});
  }
  return true;
}

bool Runner::take_plan(Workplace& workplace, const Start& start) {
  const std::scoped_lock lock(mutex_);
  const std::scoped_lock records_lock(records_mutex_);
  if (engine_ == nullptr || !is_sound_ || finished_ > 0 || answers_due_ > 0 || last_ordered_.first != start.from) {
    return false;
  }
  workplace_ = &workplace;
  epoch_ = workplace.assignment.epoch;
  share_ = workplace.assignment.session->host;
  start_ = start;
  workers_ = std::ranges::count(start_.plan.workers, share_, &engine::WorkerSummary::host);
  homes_ = {};
  on_trial_ = out_of_reach_ = replaced_ = {};
  last_ordered_ = {};
  image_bytes_ = {};
  before_epoch_ = {};
  permit_needed_ = {};
  rounds_ = {};
  grants_seen_ = {};
  engine_ = nullptr;
  ++plan_steps_;
  mailbox_.post([] {});  // Its thread turns to the plan before it takes any order that follows.
  return true;
}

void Runner::record(engine::Recorded recorded, std::stop_source& ending) {
  const std::scoped_lock lock(records_mutex_);
  kept_.forget_before(committed_);
  kept_.add(recorded);
  if (workplace_ != nullptr) {
    std::stop_source either;
    const std::stop_callback on_leaving(workplace_->leaving, [&] { either.request_stop(); });
    const std::stop_callback on_ending(ending.get_token(), [&] { either.request_stop(); });
    workplace_->log.append(std::move(recorded), either.get_token());
  }
}

engine::HostJob Runner::prepare_job() {
  const Setup& setup = *session_->setup;
  // The programs may lie on another disk, which can hang too.
  const DiskWait waiting(store_.folder());
  check_unchanged(setup, start_.files_read);
  ProgramWays ways = require_programs(*session_);
  start_.files_read.merge(ways.files);
  start_.answers_given.merge(ways.answers);
  engine::HostJob job{.scenario = setup.scenario,
                      .plan = start_.plan,
                      .host = share_,
                      .worker_program = kept_worker_program(),
                      .bundle_folder = scratch_ / "bundle",
                      .scratch_folder = scratch_ / kWorkFolder,
                      .traced_guests = setup.settings.traced_guests};
  job.checkpoints_folder = store_.folder() / kCheckpointsFolder;
  job.stop_at = setup.settings.stop_at;
  job.beat = session_->address_book.host_timeout;
  job.hold_at = start_.hold_at.value_or(kNever);
  job.permitted_until = start_.permitted_until;
  job.abridged_until = start_.abridged_until;
  if (start_.replay) {
    job.replays_from = start_.replay->checkpoint;
    job.fellows = start_.replay->lost;
    job.fellows.erase(share_);
  }
  kept_ = KeptRecords();
  if (is_repeatable(setup.scenario) && allows_replays(job.plan)) {
    job.most_kept_bytes = [] { return measure_capacity({}).memory_bytes / kKeptTrafficInFreeMemory; };
    kept_ = KeptRecords(std::min(measure_capacity({}).memory_bytes / kKeptRecordsInFreeMemory, kMostKeptRecords));
  }
  job.plan.details = decompress(job.plan.details);
  if (!bundle_answers_) {
    // The run's own folder must not be made again, if it was moved or removed.
    for (const fs::path& folder : {scratch_.parent_path(), scratch_, fs::path(job.scratch_folder)}) {
      fs::create_directory(folder);
    }
    bundle_->watch(unpack_bundle(setup.bundle, job.bundle_folder, SentStore(store_.folder())));
    bundle_answers_ = describe_bundle(setup.bundle, job.bundle_folder);
  }
  workplace_->log.rely_on(bundle_);
  job.known_answers = *bundle_answers_;
  for (const auto& [file, checksum] : start_.files_read) {
    job.known_answers.push_back({guest::Sighting::Kind::kContents, file, std::string(as_text(bytes_of(checksum)))});
  }
  for (const auto& [question, hash] : start_.answers_given) {
    job.known_answers.push_back({guest::Sighting::Kind::kEarlier, question, std::string(as_text(bytes_of(hash)))});
  }
  if (start_.from.at > kStart) {
    job.restore = {start_.from.at, store_.folder() / start_.from.folder(), start_.labels};
    for (const std::string& pack : start_.packs) {
      job.restore->packs.push_back(path_inside(store_.folder(), pack));
    }
  }
  return job;
}

size_t Runner::cores_wanted(const engine::Plan& plan) const {
  std::map<HostId, uint32_t> workers;
  const size_t wanted = std::ranges::count_if(plan.workers, [&](const engine::WorkerSummary& worker) {
    return (plan.shares_memory || worker.host == share_) && ++workers[worker.host] <= worker.host_cores;
  });
  return std::min(wanted, allowed_cpus().size());
}

std::optional<engine::MemoryAddress> Runner::await_memory(Channel& link, HostId maker, const std::stop_token& stop) {
  try {
    const ByteView address = link.await_message({kForever, stop});
    if (address.size() == sizeof(engine::MemoryAddress)) {
      return load<engine::MemoryAddress>(address.data());
    }
  } catch (const NetworkError& error) {
    const std::scoped_lock lock(mutex_);
    on_event(engine::Broken{engine::Broken::Cause::kPeerLink, error.what(), maker});
  }
  return std::nullopt;
}

std::optional<PeerLinks::Links> Runner::connect(const engine::HostJob& job, const std::stop_token& stop) {
  Shares peers = job.plan.shares_memory ? partners_in_memory(job.plan, share_) : engine::peers_of(job.plan, share_);
  peers.insert(job.fellows.begin(), job.fellows.end());
  try {
    return start_.replay ? workplace_->peers.call_feeders(*start_.replay, share_, peers, stop)
                         : workplace_->peers.connect(peers, stop);
  } catch (const NetworkError& error) {
    if (!stop.stop_requested()) {
      workplace_->tell(share_, Trouble{Trouble::Kind::kCannotReplay, fmt::format("{}: {}", kNotFed, error.what())});
    }
    return std::nullopt;
  }
}

void Runner::on_engines_event(engine::EngineEvent event, std::stop_source& ending) {
  if (auto* segment = std::get_if<engine::Recorded>(&event)) {
    return record(std::move(*segment), ending);
  }
  const auto* broken = std::get_if<engine::Broken>(&event);
  const bool is_of_link = broken != nullptr && broken->cause == engine::Broken::Cause::kPeerLink;
  auto take = [this, other = std::make_shared<engine::EngineEvent>(std::move(event))] {
    std::visit(Overloaded{[](engine::Recorded&) {}, [this](auto& each) { on_event(std::move(each)); }}, *other);
  };
  if (is_of_link) {
    return post_for_plan(std::move(take));
  }
  mailbox_.post([this, take = std::move(take)] {
    const std::scoped_lock lock(mutex_);
    take();
  });
}

bool Runner::begin_plan(std::optional<engine::HostEngine>& engine, std::optional<WorkerCores>& cores,
                        PeerLinks::Links& links, std::stop_source& ending, const std::stop_token& stop) {
  engine::HostJob job = prepare_job();
  const engine::Plan& plan = job.plan;
  workplace_->stocktaker.note_guests(plan, share_, job.scratch_folder);
  auto connected = connect(job, stop);
  if (!connected) {
    return false;
  }
  links = std::move(*connected);
  const HostId maker = plan.neighbours.begin()->first;
  std::optional<engine::MemoryAddress> shared;
  if (plan.shares_memory && job.host != maker) {
    shared = await_memory(*links.at(maker), maker, stop);
    if (!shared) {
      return false;
    }
  }
  job.cpus = cores.emplace(shared ? 0 : cores_wanted(plan), start_.replay.has_value()).cpus();
  const size_t busy_cores = plan.shares_memory ? plan.workers.size() : workers_;
  job.spare_cores = std::max<size_t>(measure_capacity({}).cores, busy_cores) - busy_cores;
  std::map<HostId, std::unique_ptr<engine::PeerLink>> relayed;
  if (!plan.shares_memory) {
    for (auto& [peer, link] : std::exchange(links, {})) {
      relayed.emplace(peer, std::move(link));
    }
  }
  if (engine) {
    engine->take_plan(job, start_.handover.value().heirs, std::move(relayed), shared);
  } else {
    engine.emplace(
        job, std::move(relayed), [&](engine::EngineEvent event) { on_engines_event(std::move(event), ending); },
        shared);
  }
  for (const auto& [peer, link] : links) {
    if (job.host == maker) {
      link->send(bytes_of(engine->memory_address()));
    }
  }
  cores->keep(engine->core_scheduler(), job);
  const std::scoped_lock lock(mutex_);
  permit_wanted_ = job.permitted_until;
  cores_ = &*cores;
  engine_ = &*engine;
  return true;
}

void Runner::run(const std::stop_token& stop) {
  workplace_->copier.await_room_of_old_files();
  PeerLinks::Links links;
  std::optional<WorkerCores> cores;
  // The engine's threads may be blocked in the log, and must be let go however this function ends.
  std::stop_source ending;
  std::optional<engine::HostEngine> engine;
  const OnExit let_go([&] {
    ending.request_stop();
    const std::scoped_lock lock(mutex_);
    engine_ = nullptr;
  });
  if (!begin_plan(engine, cores, links, ending, stop)) {
    return;
  }
  // This thread too may wait for ever for the disk, as when it makes a checkpoint's folder.
  const std::stop_callback end_workers(session_->hung_up, [&] { engine->kill_workers(); });
  while (report_until(stop)) {
    engine->leave_plan();
    ++plan_steps_;
    cores.reset();
    if (!begin_plan(engine, cores, links, ending, stop)) {
      return;
    }
  }
}

bool Runner::report_until(const std::stop_token& stop) {
  WallTime measured_at;
  Instant measured_clock;
  Duration rest = kLookEvery;
  WallTime next_look;
  int64_t told_interval = -1;
  PermitForecast forecast(session_->setup->scenario.window);
  std::optional<MemoryGauge> memory_gauge(std::in_place, session_->address_book.run,
                                          session_->setup->settings.limits.memory_bytes);
  while (!stop.stop_requested()) {
    mailbox_.run_next(std::max<Duration>(next_look - WallClock::now(), 0s), stop);
    std::unique_lock lock(mutex_);
    if (engine_ == nullptr) {
      return true;
    }
    // Looks that followed the mail would mostly find the workers waiting for that.
    const bool is_look_due = WallClock::now() >= next_look;
    next_look = is_look_due ? WallClock::now() + rest : next_look;
    if (workplace_ == nullptr) {
      continue;
    }
    engine::HostProgress progress = engine_->progress();
    if (is_look_due) {
      watch_.glance(progress, WallClock::now());
    }
    const bool is_a_guest_running =
        std::ranges::any_of(progress.workers, [](const auto& each) { return each.running.has_value(); });
    if (const auto until =
            forecast.next(slowest_clock(progress), permit_wanted_, is_a_guest_running, WallClock::now())) {
      on_event(engine::PermitWanted{*until});
    }
    cores_->glance(WallClock::now());
    const bool due = WallClock::now() >= measured_at + kTellEvery;
    if (due) {
      measured_at = WallClock::now();
      const bool is_slow =
          slowest_clock(progress) - std::exchange(measured_clock, slowest_clock(progress)) < kTellEvery;
      rest = workers_ == 1 && is_slow ? kLookAtOneSlowWorkerEvery : kLookEvery;
      memory_bytes_ = watch_.measure().memory_bytes;
      workplace_->stocktaker.note_blocks(engine_->bytes_in_blocks());
      workplace_->stocktaker.note_workers(share_, memory_bytes_, slowest_clock(progress));
      if (const auto shortage = memory_gauge->find_shortage(memory_bytes_);
          shortage && !engine_->give_up_spare_memory()) {
        // It keeps its workplace from now on, and must not keep an election waiting.
        is_sound_ = false;
        lock.unlock();
        workplace_->stocktaker.weigh_by_ending([this] { engine_->kill_workers(); }, stop);
        memory_gauge.reset();
        workplace_->stocktaker.tell();
        tell(Trouble{Trouble::Kind::kShortOfMemory, *shortage});
        sleep_for(kForever, stop);
        return false;
      }
      engine_->expect_state(memory_bytes_, memory_for_spools);
      report_holdups(progress);
    }
    if (const int64_t interval = records::interval_of(slowest_clock(progress));
        std::exchange(told_interval, interval) != interval || due) {
      tell_progress(std::move(progress));
    }
  }
  return false;
}

void Runner::tell_progress(engine::HostProgress progress) {
  progress.messages_sent -= before_epoch_.messages_sent;
  for (size_t at = 0; at < before_epoch_.workers.size(); ++at) {
    progress.workers[at].waited -= before_epoch_.workers[at].waited;
  }
  tell(watch_.next_heartbeat(std::move(progress), cores_->count()));
}

void Runner::report_holdups(const engine::HostProgress& progress) {
  if (auto stall = stall_watch_.look_at(engine_->take_pulses(), WallClock::now())) {
    tell(std::move(*stall));
  }
  for (const engine::WorkerProgress& worker : progress.workers) {
    const bool same_grant = std::exchange(grants_seen_[worker.worker], worker.grants) == worker.grants;
    if (const auto guest = same_grant && worker.running ? worker.running : worker.creeping) {
      if (LastCalls last{*guest, engine_->last_calls(worker.worker, *guest)}; !last.calls.empty()) {
        tell(std::move(last));
      }
    }
  }
}

void Runner::post_for_plan(std::function<void()> errand) {
  mailbox_.post([this, steps = plan_steps_.load(), errand = std::move(errand)] {
    if (const std::scoped_lock lock(mutex_); steps == plan_steps_ && engine_ != nullptr) {
      errand();
    }
  });
}

void Runner::post_order(std::function<void()> order) {
  mailbox_.post([this, epoch = epoch_, order = std::move(order)] {
    if (const std::scoped_lock lock(mutex_); workplace_ != nullptr && epoch == epoch_) {
      order();
    }
  });
}

void Runner::feed(const PeerCall& call, std::unique_ptr<engine::PeerLink> link) {
  if (call.epoch != epoch_) {
    on_trial_.insert(call.from);
  }
  post_for_plan([this, call, link = std::make_shared<decltype(link)>(std::move(link))] {
    engine_->feed(call.from, std::move(*link), call.fed_since.value());
  });
}

void Runner::stop_feeding() {
  for (const Share peer : std::exchange(on_trial_, {})) {
    post_for_plan([this, peer] { engine_->feed(peer, nullptr, 0); });
  }
}

void Runner::note_committed(const CheckpointId& checkpoint, const std::vector<StoredFile>& pieces) {
  committed_ = checkpoint.at;
  std::vector<std::string> paths;
  paths.reserve(pieces.size());
  for (const StoredFile& piece : pieces) {
    paths.push_back(path_inside(store_.folder(), piece.name));
  }
  post_order([this, checkpoint, paths = std::move(paths)] {
    if (checkpoint == last_ordered_.first && checkpoint.at > kStart) {
      engine_->forget_before(last_ordered_.second);
    }
    engine_->note_pieces(checkpoint.at, paths);
  });
}

void Runner::go_on() {
  post_order([this] {
    if (std::exchange(start_.hold_at, std::nullopt)) {
      engine_->release();
    }
  });
}

void Runner::permit(Instant until, bool replaces) {
  post_order([this, until, replaces] {
    permit_wanted_ = replaces ? until : std::max(permit_wanted_, until);
    engine_->permit(until, replaces);
    on_event(engine::PermitWanted{permit_needed_});
  });
}

void Runner::expect_beats() {
  post_order([this] { engine_->expect_beats(); });
}

void Runner::lend_cores(bool lent) {
  post_order([this, lent] { cores_->lend(lent); });
}

void Runner::hold(Hold order) {
  post_order([this, order] {
    // Waiting for an earlier epoch's checkpoint could be for ever, since the others may now hold short of it.
    if (finished_ > 0 || answers_for_nobody_ > 0) {
      return tell(Held{order.round, kNever});
    }
    if (rounds_.begin(order.round)) {
      holding_.clear();
      answers_due_ += workers_;
      engine_->request_hold();
    }
  });
}

void Runner::end_hold(EndHold order) {
  post_order([this, order] {
    if (!rounds_.end(order.round)) {
      return;
    }
    if (!order.at) {
      return engine_->release();
    }
    const CheckpointId checkpoint{epoch_, *order.at};
    writing_ = {.answer = {.at = *order.at}};
    try {
      store_.begin_checkpoint(checkpoint);
    } catch (const std::system_error& error) {
      // Every worker must still go through with it.
      writing_.answer.fits = is_lack_of_room(error) ? false : throw;
    }
    last_ordered_ = {checkpoint, order.number};
    answers_due_ += workers_;
    engine_->checkpoint(order.number, *order.at, store_.folder() / checkpoint.folder(), order.committed,
                        are_guests_light(start_.plan, share_, memory_bytes_) ? 0 : memory_for_spools());
  });
}

// Workers go through with the orders of an epoch that they have left.
bool Runner::take_answer() {
  --answers_due_;
  const bool is_wanted = answers_for_nobody_ == 0;
  answers_for_nobody_ -= is_wanted ? 0 : 1;
  return is_wanted;
}

void Runner::on_event(engine::Replayed event) {
  is_replaying_ = false;
  tell(event);
}

void Runner::on_event(engine::Holding event) {
  if (!take_answer()) {
    return;
  }
  holding_.push_back(event.at);
  // Answers to a round that was called off may come first. A worker's later answer never names an earlier instant.
  if (const auto round = rounds_.current(); round && answers_due_ == 0) {
    tell(Held{*round, std::ranges::max(holding_)});
  }
}

void Runner::on_event(engine::PermitWanted event) {
  permit_needed_ = std::max(permit_needed_, event.until);
  if (event.until > permit_wanted_) {
    permit_wanted_ = event.until;
    tell(event);
  }
}

void Runner::on_event(const engine::CheckpointWritten& event) {
  if (!take_answer()) {
    return;
  }
  Checkpointed& answer = writing_.answer;
  for (const auto& [name, length, checksum] : event.pieces) {
    answer.pieces.push_back({last_ordered_.first.folder() / fs::path(name).filename(), length, checksum});
  }
  writing_.since = std::min(writing_.since, event.began);
  writing_.went_on = std::max(writing_.went_on, event.went_on);
  answer.fits &= event.fits;
  answer.labels[event.worker] = event.label;
  answer.packs.insert(event.packs.begin(), event.packs.end());
  for (const auto& [guest, bytes] : event.memory_bytes) {
    image_bytes_[guest] = bytes;
  }
  workplace_->stocktaker.note_images(event.memory_bytes);
  if (++writing_.workers_done == workers_) {
    workplace_->log.hurry();
    workplace_->stocktaker.note_blocks(engine_->bytes_in_blocks());
    workplace_->stocktaker.tell();
    answer.cost = writing_.went_on - writing_.since;
    tell(std::move(answer));
  }
}

void Runner::on_event(engine::Finished event) {
  if (const auto round = rounds_.current()) {
    tell(Held{*round, kNever});
  }
  outcome_.end = event.end;
  outcome_.failures.insert(outcome_.failures.end(), event.failures.begin(), event.failures.end());
  outcome_.reports.merge(event.reports);
  for (const auto& [path, length, checksum] : event.files) {
    outcome_.files.push_back({fs::path(path).lexically_relative(store_.folder()), length, checksum});
  }
  if (++finished_ == workers_) {
    answers_for_nobody_ = answers_due_ = 0;
    if (workplace_ != nullptr) {
      workplace_->log.hurry();
      // What guests leave has names of its own. The room of the rest may be needed for other hosts' files.
      workplace_->copier.remove_scratch(engine_->give_up_blocks());
    }
    tell_progress(engine_->progress());
    tell(Done{outcome_});
  }
}

void Runner::on_event(const engine::Broken& event) {
  using Cause = engine::Broken::Cause;
  switch (event.cause) {
    case Cause::kGuestsFillDisk:
    case Cause::kDiskRefusedFiles:
      if (workplace_ != nullptr && engine_ != nullptr) {
        workplace_->stocktaker.note_blocks(engine_->bytes_in_blocks());
        workplace_->stocktaker.tell(event.cause == Cause::kDiskRefusedFiles);
      }
      return give_up({Trouble::Kind::kShortOfDisk, event.reason});
    case Cause::kOtherVersionOfHostsFile:
      return give_up({Trouble::Kind::kOtherFile, event.reason});
    case Cause::kWorkerDied:
      return give_up({Trouble::Kind::kWorker, event.reason});
    case Cause::kReplayDiffers:
      return give_up({Trouble::Kind::kCannotReplay, event.reason});
    case Cause::kHostUnfit:
      return give_up({Trouble::Kind::kHost, event.reason});
    case Cause::kPeerLink:
      if (is_replaying_) {
        return give_up({Trouble::Kind::kCannotReplay, fmt::format("{}: {}", kNotFed, event.reason)});
      }
      if (replaced_.contains(event.peer)) {
        return;
      }
      out_of_reach_.insert(event.peer);
      const HostId peer = homes_.contains(event.peer) ? homes_.at(event.peer) : event.peer;
      return tell(
          Trouble{Trouble::Kind::kPeer, fmt::format("lost its link to {}: {}", host_name(peer), event.reason), peer});
  }
}

}  // namespace simclock::cluster
