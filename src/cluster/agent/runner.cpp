#include "cluster/agent/runner.h"

#include <elf.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/compression.h"
#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "base/on_exit.h"
#include "base/overloaded.h"
#include "cluster/agent/machine.h"
#include "cluster/agent/permit_forecast.h"
#include "cluster/agent/traits.h"
#include "records/format/interval.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kWorkFolder = "work";
// Progress is told whenever the clock enters a new interval, which a fast run does every few milliseconds.
constexpr Duration kLookEvery = 4ms;
// Waking for that takes 1% of a core, which shows beside a lone worker.
constexpr Duration kLookAtOneSlowWorkerEvery = 12ms;
constexpr Duration kTellEvery = 100ms;
constexpr uint64_t kSpoolsInFreeMemory = 8;

uint64_t memory_for_spools() { return measure_capacity({}).memory_bytes / kSpoolsInFreeMemory; }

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

Runner::Runner(Assignment assignment, FileStore& store, Copier& copier, Stocktaker& stocktaker, PeerLinks& peers,
               Start start, fs::path scratch)
    : assignment_(std::move(assignment)),
      store_(store),
      copier_(copier),
      stocktaker_(stocktaker),
      peers_(peers),
      start_(std::move(start)),
      scratch_(std::move(scratch)),
      workers_(std::ranges::count(start_.plan.workers, assignment_.session->host, &engine::WorkerSummary::host)),
      log_(assignment_, store),
      thread_([this](const std::stop_token& stop) {
        try {
          run(stop);
        } catch (const OtherProgram& error) {
          assignment_.tell(Trouble{Trouble::Kind::kOtherProgram, error.what()});
        } catch (const std::exception& error) {
          assignment_.tell(
              Trouble{is_fault_of_disk(error) ? Trouble::Kind::kDisk : Trouble::Kind::kHost, error.what()});
        }
      }) {}

engine::HostJob Runner::prepare_job() {
  const Setup& setup = *assignment_.session->setup;
  // The programs may lie on another disk, which can hang too.
  const DiskWait waiting(store_.folder());
  check_unchanged(setup, start_.files_read);
  ProgramWays ways = require_programs(*assignment_.session);
  start_.files_read.merge(ways.files);
  start_.answers_given.merge(ways.answers);
  engine::HostJob job{.scenario = setup.scenario,
                      .plan = start_.plan,
                      .host = assignment_.session->host,
                      .worker_program = worker_program(),
                      .bundle_folder = scratch_ / "bundle",
                      .scratch_folder = scratch_ / kWorkFolder,
                      .traced_guests = setup.settings.traced_guests};
  job.stop_at = setup.settings.stop_at;
  job.beat = assignment_.session->address_book.host_timeout;
  job.hold_at = start_.hold_at.value_or(kNever);
  job.permitted_until = start_.permitted_until;
  job.plan.details = decompress(job.plan.details);
  // The run's own folder must not be made again, if it was moved or removed.
  for (const fs::path& folder : {scratch_.parent_path(), scratch_, fs::path(job.scratch_folder)}) {
    fs::create_directory(folder);
  }
  log_.rely_on(unpack_bundle(setup.bundle, job.bundle_folder, SentStore(store_.folder())));
  job.known_answers = describe_bundle(setup.bundle, job.bundle_folder);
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
    return (plan.shares_memory || worker.host == assignment_.session->host) &&
           ++workers[worker.host] <= worker.host_cores;
  });
  return std::min(wanted, allowed_cpus().size());
}

std::optional<engine::MemoryAddress> Runner::await_memory(Channel& link, HostId maker,
                                                          const std::stop_token& stop) const {
  try {
    const ByteView address = link.await_message({kForever, stop});
    if (address.size() == sizeof(engine::MemoryAddress)) {
      return load<engine::MemoryAddress>(address.data());
    }
  } catch (const NetworkError& error) {
    on_event(engine::Broken{engine::Broken::Cause::kPeerLink, error.what(), maker});
  }
  return std::nullopt;
}

void Runner::run(const std::stop_token& stop) {
  copier_.await_room_of_old_files();
  engine::HostJob job = prepare_job();
  const engine::Plan& plan = job.plan;
  stocktaker_.note_guests(plan, job.scratch_folder);
  auto links =
      peers_.connect(plan.shares_memory ? partners_in_memory(plan, job.host) : engine::peers_of(plan, job.host), stop);
  if (!links) {
    return;
  }
  const HostId maker = plan.neighbours.begin()->first;
  std::optional<engine::MemoryAddress> shared;
  if (plan.shares_memory && job.host != maker) {
    shared = await_memory(*links->at(maker), maker, stop);
    if (!shared) {
      return;
    }
  }
  WorkerCores cores(shared ? 0 : cores_wanted(plan));
  job.cpus = cores.cpus();
  const size_t busy_cores = plan.shares_memory ? plan.workers.size() : workers_;
  job.spare_cores = std::max<size_t>(measure_capacity({}).cores, busy_cores) - busy_cores;
  std::map<HostId, std::unique_ptr<engine::PeerLink>> relayed;
  if (!plan.shares_memory) {
    for (auto& [peer, link] : std::exchange(*links, {})) {
      relayed.emplace(peer, std::move(link));
    }
  }
  // The engine's threads may be blocked in the log, and must be let go however this function ends.
  std::stop_source leaving;
  engine::HostEngine engine(
      job, std::move(relayed),
      [&](engine::EngineEvent event) {
        if (auto* segment = std::get_if<engine::Recorded>(&event)) {
          log_.append(std::move(*segment), leaving.get_token());
        } else {
          mailbox_.post([this, other = std::make_shared<engine::EngineEvent>(std::move(event))] {
            std::visit(Overloaded{[](engine::Recorded&) {}, [](engine::Replayed&) {},
                                  [this](auto& each) { on_event(std::move(each)); }},
                       *other);
          });
        }
      },
      shared);
  const OnExit let_go([&] { leaving.request_stop(); });
  // This thread too may wait for ever for the disk, as when it makes a checkpoint's folder.
  const std::stop_callback end_workers(assignment_.session->hung_up, [&] { engine.kill_workers(); });
  for (const auto& [peer, link] : *links) {
    if (job.host == maker) {
      link->send(bytes_of(engine.memory_address()));
    }
  }
  engine_ = &engine;
  permit_wanted_ = job.permitted_until;
  cores.keep(engine.core_scheduler(), job);
  cores_ = &cores;
  report_until(stop);
}

void Runner::report_until(const std::stop_token& stop) {
  WallTime measured_at;
  Instant measured_clock;
  bool is_slow = false;
  int64_t told_interval = -1;
  PermitForecast forecast(assignment_.session->setup->scenario.window);
  MemoryGauge memory_gauge;
  while (!stop.stop_requested()) {
    mailbox_.run_next(workers_ == 1 && is_slow ? kLookAtOneSlowWorkerEvery : kLookEvery, stop);
    engine::HostProgress progress = engine_->progress();
    watch_.glance(progress, WallClock::now());
    if (const auto until = forecast.next(slowest_clock(progress), permit_wanted_, WallClock::now())) {
      on_event(engine::PermitWanted{*until});
    }
    cores_->glance(WallClock::now());
    const bool due = WallClock::now() >= measured_at + kTellEvery;
    if (due) {
      measured_at = WallClock::now();
      is_slow = slowest_clock(progress) - std::exchange(measured_clock, slowest_clock(progress)) < kTellEvery;
      memory_bytes_ = watch_.measure().memory_bytes;
      stocktaker_.note_workers(memory_bytes_, slowest_clock(progress));
      if (const auto shortage = memory_gauge.find_shortage(memory_bytes_);
          shortage && !engine_->give_up_spare_memory()) {
        stocktaker_.weigh_by_ending([this] { engine_->kill_workers(); }, stop);
        stocktaker_.tell();
        assignment_.tell(Trouble{Trouble::Kind::kShortOfMemory, *shortage});
        sleep_for(kForever, stop);
        return;
      }
      engine_->expect_state(memory_bytes_, memory_for_spools);
      report_holdups(progress);
    }
    if (const int64_t interval = records::interval_of(slowest_clock(progress));
        std::exchange(told_interval, interval) != interval || due) {
      assignment_.tell(watch_.next_heartbeat(std::move(progress), cores_->count()));
    }
  }
}

void Runner::report_holdups(const engine::HostProgress& progress) {
  if (auto stall = stall_watch_.look_at(engine_->take_pulses(), WallClock::now())) {
    assignment_.tell(std::move(*stall));
  }
  for (const engine::WorkerProgress& worker : progress.workers) {
    const bool same_grant = std::exchange(grants_seen_[worker.worker], worker.grants) == worker.grants;
    if (const auto guest = same_grant && worker.running ? worker.running : worker.creeping) {
      if (LastCalls last{*guest, engine_->last_calls(worker.worker, *guest)}; !last.calls.empty()) {
        assignment_.tell(std::move(last));
      }
    }
  }
}

void Runner::go_on() {
  mailbox_.post([this] {
    if (std::exchange(start_.hold_at, std::nullopt)) {
      engine_->release();
    }
  });
}

void Runner::permit(Instant until) {
  mailbox_.post([this, until] {
    permit_wanted_ = std::max(permit_wanted_, until);
    engine_->permit(until);
  });
}

void Runner::expect_beats() {
  mailbox_.post([this] { engine_->expect_beats(); });
}

void Runner::lend_cores(bool lent) {
  mailbox_.post([this, lent] { cores_->lend(lent); });
}

void Runner::hold(Hold order) {
  mailbox_.post([this, order] {
    if (finished_ > 0) {
      return assignment_.tell(Held{order.round, kNever});
    }
    if (rounds_.begin(order.round)) {
      holding_.clear();
      engine_->request_hold();
    }
  });
}

void Runner::end_hold(EndHold order) {
  mailbox_.post([this, order] {
    if (!rounds_.end(order.round)) {
      return;
    }
    if (!order.at) {
      return engine_->release();
    }
    const CheckpointId checkpoint{assignment_.epoch, *order.at};
    try {
      store_.begin_checkpoint(checkpoint);
    } catch (const std::system_error& error) {
      // Every worker must still go through with it.
      checkpoint_fits_ = is_lack_of_room(error) ? false : throw;
    }
    engine_->checkpoint(order.number, *order.at, store_.folder() / checkpoint.folder(), order.committed,
                        memory_for_spools());
  });
}

void Runner::on_event(engine::Holding event) {
  holding_.push_back(event.at);
  if (const auto round = rounds_.current(); round && holding_.size() == workers_) {
    assignment_.tell(Held{*round, std::ranges::max(holding_)});
  }
}

void Runner::on_event(engine::PermitWanted event) {
  if (event.until > permit_wanted_) {
    permit_wanted_ = event.until;
    assignment_.tell(event);
  }
}

void Runner::on_event(const engine::CheckpointWritten& event) {
  for (const auto& [name, length, checksum] : event.pieces) {
    const fs::path folder = CheckpointId{assignment_.epoch, event.at}.folder();
    pieces_.push_back({folder / fs::path(name).filename(), length, checksum});
  }
  writing_since_ = std::min(writing_since_, event.began);
  went_on_ = std::max(went_on_, event.went_on);
  checkpoint_fits_ &= event.fits;
  packs_.insert(event.packs.begin(), event.packs.end());
  labels_[event.worker] = event.label;
  stocktaker_.note_images(event.memory_bytes);
  if (++checkpointed_ % workers_ == 0) {
    log_.hurry();
    stocktaker_.tell();
    const Duration cost = went_on_ - std::exchange(writing_since_, WallTime::max());
    Checkpointed answer{.at = event.at,
                        .pieces = std::exchange(pieces_, {}),
                        .cost = cost,
                        .packs = std::exchange(packs_, {}),
                        .labels = std::exchange(labels_, {})};
    if (std::exchange(checkpoint_fits_, true)) {
      copier_.seal_checkpoint(std::move(answer));
    } else {
      assignment_.tell(Checkpointed{.at = event.at, .cost = cost, .fits = false});
    }
  }
}

void Runner::on_event(engine::Finished event) {
  if (const auto round = rounds_.current()) {
    assignment_.tell(Held{*round, kNever});
  }
  outcome_.end = event.end;
  outcome_.failures.insert(outcome_.failures.end(), event.failures.begin(), event.failures.end());
  outcome_.reports.merge(event.reports);
  if (++finished_ == workers_) {
    log_.hurry();
    assignment_.tell(watch_.next_heartbeat(engine_->progress(), cores_->count()));
    assignment_.tell(Done{std::move(outcome_)});
  }
}

void Runner::on_event(const engine::Broken& event) const {
  using Cause = engine::Broken::Cause;
  switch (event.cause) {
    case Cause::kWorkerDied:
      if (event.reason.find(kFillsItsDisk) != std::string::npos) {
        stocktaker_.tell();
        return assignment_.tell(Trouble{Trouble::Kind::kShortOfDisk, event.reason});
      }
      // The scenario's own files are made afresh for the next workers.
      if (event.reason.find(guest::kIsOtherVersion) != std::string::npos &&
          event.reason.find(scratch_.native()) == std::string::npos) {
        return assignment_.tell(Trouble{Trouble::Kind::kOtherFile, event.reason});
      }
      return assignment_.tell(Trouble{Trouble::Kind::kWorker, event.reason});
    case Cause::kReplayDiffers:
    case Cause::kHostUnfit:
      return assignment_.tell(Trouble{Trouble::Kind::kHost, event.reason});
    case Cause::kPeerLink:
      return assignment_.tell(Trouble{Trouble::Kind::kPeer,
                                      fmt::format("lost its link to {}: {}", host_name(event.peer), event.reason),
                                      event.peer});
  }
}

}  // namespace simclock::cluster
