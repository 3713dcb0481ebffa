// An engine whose workers are one thread of the agent. They keep step over the real links, record real segments, and
// write and read pieces on the agent's disk.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/stat.h>

#include <thread>

#include "base/disk_reserve.h"
#include "base/file_descriptor.h"
#include "blocks/pack_file.h"
#include "engine/files/catalog.h"
#include "records/format/segment_file.h"
#include "schedules/toy_guests.h"

namespace simclock::engine {
namespace {

namespace fs = std::filesystem;
using schedules::toy_guests;
using schedules::ToyGuests;
using schedules::world;
using Images = std::map<GuestId, ToyGuests::Image>;

constexpr Duration kLookForFaultsEvery = 50ms;

std::string last_two_names(const fs::path& piece) { return piece.parent_path().filename() / piece.filename(); }

WrittenPack write_piece(const fs::path& path, uint64_t length) {
  Bytes bytes(length);
  world().random.fill(bytes);
  if (!has_room(RoomFor::kSpare, path.parent_path(), length)) {
    throw NoRoom(RoomFor::kSpare);
  }
  FileDescriptor::open(path, O_WRONLY | O_CREAT | O_TRUNC).write_all(bytes);
  return {path, length, toy_guests().piece_checksums[last_two_names(path)] = hash64(bytes)};
}

void read_piece(const fs::path& path) {
  if (hash64(as_view(read_file(path))) != toy_guests().piece_checksums.at(last_two_names(path))) {
    throw std::runtime_error(path.string() + " is damaged");
  }
}

}  // namespace

struct HostEngine::State {
  struct Worker {
    Worker(const HostJob& job, uint32_t id, Instant from)
        : id(id), guests(job.plan.workers[id].guests), recorder(job.scenario, guests, from) {}

    uint32_t id;
    std::vector<GuestId> guests;
    records::Recorder recorder;
  };
  struct Peer {
    std::unique_ptr<PeerLink> link;
    std::optional<Instant> clock;
    std::optional<Instant> told;
    std::optional<std::unique_ptr<PeerLink>> set_aside;  // Until the link's stand-in speaks.
  };
  struct CheckpointOrder {
    Instant at;
    fs::path folder;
    Instant committed;
  };

  void begin(std::map<uint32_t, std::unique_ptr<PeerLink>> given) {
    for (uint32_t worker = 0; worker < job.plan.workers.size(); ++worker) {
      if (job.plan.workers[worker].host == job.host) {
        workers.emplace_back(job, worker, clock);
      }
    }
    for (auto& peer : given) {
      peers[peer.first].link = std::move(peer.second);
    }
    thread = std::jthread(std::bind_front(&State::run, this));
  }

  void run(const std::stop_token& stop) {
    thread_id = gettid();
    try {
      restore();
    } catch (const std::runtime_error& error) {
      die({Broken::Cause::kWorkerDied, error.what()});
    }
    while (!stop.stop_requested()) {
      if (const auto breakdown = are_alive ? std::exchange(faults.breakdown, {}) : std::nullopt) {
        die(*breakdown);
      }
      std::vector<pollfd> wanted = relay();
      const bool was_busy = are_alive && !are_stopped() && (++pulse, step());
      const Duration rest = busy_until && are_alive && !are_stopped() ? *busy_until - WallClock::now() : kForever;
      if (eventfd_t rings = 0; !was_busy && eventfd_read(bell.get(), &rings) != 0) {
        wanted.push_back({bell.get(), POLLIN});
        poll(wanted.data(), wanted.size(), std::clamp<Duration>(rest, 0s, kLookForFaultsEvery) / 1ms + 1);
      }
    }
  }

  [[nodiscard]] bool are_stopped() const {
    const Duration age = WallClock::now() - began;
    return began < faults.stopped_at || (faults.stall_after <= age && age < faults.stall_after + faults.stall_for);
  }

  void die(const Broken& broken) {
    are_alive = false;
    on_event(broken);
  }

  void restore() {
    if (!job.restore) {
      return;
    }
    ++toy_guests().restores;
    const fs::path folder = job.restore->folder;
    for (const Worker& worker : workers) {
      for (const uint32_t piece : PieceFinder(job.restore->labels).pieces_for(job.plan.workers[worker.id].territory)) {
        read_piece(folder / network_piece_name(piece));
      }
      for (const GuestId guest : worker.guests) {
        const ToyGuests::Image& image = written[clock][guest] =
            toy_guests().checkpoints.at(folder.filename()).at(guest);
        if (links.contains(guest)) {
          ++toy_guests().guests_kept;
          continue;
        }
        links[guest] = image.link;
        files ? files->restore(guest, image.file, *job.restore) : void();
        for (const PackId pack : image.packs) {
          const auto path = std::ranges::find(job.restore->packs, std::optional(pack), pack_at);
          ASSERT_NE(path, job.restore->packs.end()) << "workers were started without " << pack_name(pack);
          read_piece(*path);
        }
      }
    }
  }

  // Returns what to wait for.
  std::vector<pollfd> relay() {
    std::vector<pollfd> wanted;
    for (auto& [share, link] : std::exchange(to_feed, {})) {
      Peer& peer = peers.at(share);
      if (link && !peer.set_aside) {
        peer.set_aside = std::exchange(peer.link, std::move(link));
      } else if (link) {
        peer.link = std::move(link);
      } else if (auto old = std::exchange(peer.set_aside, {})) {
        peer.link = std::move(*old);
      }
      peer.told.reset();
    }
    for (auto& each : peers) {
      Peer& peer = each.second;
      try {
        if (peer.link) {
          if ((!is_mute || job.fellows.contains(each.first)) && std::exchange(peer.told, clock) != clock) {
            peer.link->send(bytes_of(clock));
          }
          peer.link->receive([&](ByteView message) {
            peer.clock = std::max(peer.clock.value_or(kStart), load<Instant>(message.data()));
            peer.set_aside.reset();
          });
          wanted.push_back({peer.link->descriptor(), static_cast<short>(POLLIN | (peer.link->flush() ? 0 : POLLOUT))});
        }
      } catch (const std::runtime_error& error) {
        if (auto old = std::exchange(peer.set_aside, {})) {
          peer.link = std::move(*old);
          peer.told.reset();
          ring();
          continue;
        }
        broken_links.push_back(std::move(peer.link));
        on_event(Broken{Broken::Cause::kPeerLink, error.what(), each.first});
      }
    }
    return wanted;
  }

  // If they have a permit.
  [[nodiscard]] bool may_go_on() const {
    return clock < std::min({hold_at, job.stop_at, toy_guests().gate}) &&
           std::ranges::none_of(neighbours,
                                [this](uint32_t peer) { return peers.contains(peer) && peers.at(peer).clock < clock; });
  }

  // Returns whether there was anything to do.
  bool step() {
    const auto is_reached = [this](const auto& peer) {
      return peer.second.clock.value_or(kNever) <= clock + records::kInterval;
    };
    if (is_replaying && std::ranges::all_of(peers, is_reached)) {
      is_replaying = false;
      world().random.chance(toy_guests().chance_that_a_replay_differs)
          ? die({Broken::Cause::kReplayDiffers, "it differs"})
          : on_event(Replayed{});
    } else if (is_asked_to_hold) {
      EXPECT_FALSE(is_replaying || checkpoint) << "workers were asked to hold too soon";
      answer_hold();
    } else if (checkpoint && checkpoint->at == clock) {
      write_checkpoint(*std::exchange(checkpoint, std::nullopt));
    } else if (busy_until) {
      return WallClock::now() >= *busy_until && (end_interval(), true);
    } else if (may_go_on() && clock < permitted_until) {
      const Duration most = toy_guests().time_for_interval;
      busy_until = WallClock::now() + most / 2 + world().up_to(most / 2);
    } else if (may_go_on() && std::exchange(asked_at, clock) != clock) {
      on_event(PermitWanted{clock + records::kInterval});
    } else {
      return false;
    }
    return true;
  }

  void answer_hold() {
    is_asked_to_hold = false;
    hold_at = clock + (busy_until ? records::kInterval : 0s);
    std::ranges::for_each(workers, [this](const Worker& worker) { on_event(Holding{worker.id, hold_at}); });
  }

  void end_interval() {
    ToyGuests& toys = toy_guests();
    const int64_t interval = records::interval_of(clock);
    const bool is_last = interval + 1 == toys.intervals;
    busy_until.reset();
    clock += records::kInterval;
    for (Worker& worker : workers) {
      for (uint32_t local = 0; const GuestId guest : worker.guests) {
        links[guest] = toys.record(worker.recorder, local++, guest, interval, links[guest]);
      }
      if (!write_files(worker, interval)) {
        return;
      }
      toys.intervals_run += worker.guests.size();
      worker.recorder.close_interval(records::start_of(interval));
      Finished finished{worker.id, clock};
      try {
        finished.files = is_last ? leave_files(worker) : finished.files;
      } catch (const std::system_error& error) {
        return die(
            {is_lack_of_room(error) ? Broken::Cause::kGuestsFillDisk : Broken::Cause::kWorkerDied, error.what()});
      }
      records::Segment segment = worker.recorder.take_segment(is_last ? kNever : clock);
      // Its header changes if it is put on a later tape.
      toys.segments.insert(
          {interval, {worker.guests, std::string(as_text(segment.file).substr(sizeof(records::SegmentHeader)))}});
      on_event(Recorded{worker.id, std::move(segment)});
      if (is_last) {
        are_alive = false;
        on_event(std::move(finished));
      }
    }
  }

  // Returns whether the workers live on.
  bool write_files(const Worker& worker, int64_t interval) try {
    for (const GuestId guest : files ? worker.guests : std::vector<GuestId>{}) {
      files->run(guest, interval, links[guest]);
    }
    return true;
  } catch (const std::runtime_error& error) {
    const bool is_full = dynamic_cast<const NoRoom*>(&error) != nullptr;
    die({is_full ? Broken::Cause::kGuestsFillDisk : Broken::Cause::kWorkerDied, error.what()});
    return false;
  }

  // Each guest leaves one file, with its last link.
  std::vector<WrittenPack> leave_files(Worker& worker) {
    if (worker.guests.empty()) {
      return {};
    }
    const PackId id = world().random.next();
    const fs::path folder = job.scratch_folder;
    blocks::PackFileWriter pack(folder / pack_name(id));
    CatalogWriter catalog(folder / (std::string(kCatalogPrefix) + std::to_string(worker.id)));
    for (uint32_t local = 0; local < worker.guests.size(); ++local) {
      const std::string contents = std::to_string(links[worker.guests[local]]);
      blocks::Block block{};
      copy_bytes(as_view(contents), block.data());
      ContentSummer summer;
      summer.add_sum(0, pack.add(block, true).sum);
      const ContentId file = summer.finish(contents.size());
      catalog.add(0, id, local);
      catalog.end_file(worker.guests[local], 1, file);
      using Kind = records::FileStep::Kind;
      worker.recorder.file_step({local, Kind::kBegin, S_IFREG | 0644, as_view("link")});
      worker.recorder.file_step(
          {local, Kind::kOnHosts, file.size, bytes_of(records::FileReference{file.low, file.high, 1})});
    }
    const auto [length, checksum] = pack.finish();
    return {{folder / pack_name(id), length, checksum}, catalog.finish()};
  }

  void write_checkpoint(const CheckpointOrder& order) {
    EXPECT_TRUE(order.committed == kStart || written.contains(order.committed))
        << "it builds on a stranger's checkpoint";
    for (const Worker& worker : workers) {
      CheckpointWritten answer{.worker = worker.id, .at = order.at, .began = WallClock::now()};
      try {
        write_pieces(worker, order, answer);
      } catch (const std::system_error& error) {
        if (!is_lack_of_room(error) && fs::exists(order.folder, ignored)) {
          return die({Broken::Cause::kWorkerDied, error.what()});
        }
        answer.fits = false;
        answer.pieces.clear();
      } catch (const std::runtime_error& damage) {
        return die({Broken::Cause::kWorkerDied, damage.what()});
      }
      answer.went_on = WallClock::now();
      on_event(std::move(answer));
    }
  }

  void write_pieces(const Worker& worker, const CheckpointOrder& order, CheckpointWritten& answer) {
    Random& random = world().random;
    answer.label.territory = job.plan.workers[worker.id].territory;
    answer.pieces.push_back(write_piece(order.folder / network_piece_name(worker.id), 1 + random.below(100)));
    auto images_of_files =
        files ? files->save(worker.guests, order.folder, answer) : std::map<GuestId, schedules::ToyFileImage>{};
    for (const GuestId guest : worker.guests) {
      ToyGuests::Image image{links[guest], written[order.committed][guest].packs, std::move(images_of_files[guest])};
      std::erase_if(image.packs, [&](PackId) { return random.chance(0.3); });
      if (image.packs.empty() || random.chance(0.5)) {
        const PackId pack = *image.packs.insert(random.next()).first;
        answer.pieces.push_back(write_piece(order.folder / pack_name(pack), toy_guests().pack_bytes));
      }
      answer.packs[guest].insert(image.packs.begin(), image.packs.end());
      answer.memory_bytes[guest] = toy_guests().image_bytes;
      toy_guests().checkpoints[order.folder.filename()][guest] = written[order.at][guest] = image;
    }
  }

  void ring() const { eventfd_write(bell.get(), 1); }

  HostJob job;
  std::function<void(EngineEvent)> on_event;
  schedules::WorkerFaults& faults = toy_guests().faults[&world().machine()];
  WallTime began = WallClock::now();
  Instant clock = job.restore ? job.restore->at : kStart;
  Instant hold_at = job.hold_at;
  Instant permitted_until = job.permitted_until;
  Instant asked_at = kNever;  // For a permit.
  std::optional<WallTime> busy_until;
  bool is_asked_to_hold = false;
  bool are_alive = true;
  bool is_replaying = job.replays_from.has_value();
  bool is_mute = is_replaying && job.hold_at != kNever;
  network::CheckpointNumber kept_since = job.replays_from.value_or(0);
  network::CheckpointNumber last_ordered = kept_since;
  std::vector<std::pair<uint32_t, std::unique_ptr<PeerLink>>> to_feed;
  std::optional<CheckpointOrder> checkpoint;
  std::list<Worker> workers;
  std::map<GuestId, uint64_t> links;
  std::unique_ptr<schedules::ToyFiles> files;
  std::map<Instant, Images> written;
  std::set<uint32_t> neighbours = peers_of(job.plan, job.host);
  std::map<uint32_t, Peer> peers;
  std::vector<std::unique_ptr<PeerLink>> broken_links;
  std::error_code ignored;
  uint64_t pulse = 0;
  pid_t thread_id = 0;
  CoreScheduler::Cores cores{job.cpus};
  FileDescriptor bell{eventfd(0, EFD_NONBLOCK)};
  std::jthread thread;
};

HostEngine::HostEngine(const HostJob& job, std::map<uint32_t, std::unique_ptr<PeerLink>> peers,
                       std::function<void(EngineEvent)> on_event, const std::optional<MemoryAddress>& /*shared*/)
    : state_(new State{job, std::move(on_event)}) {
  ++toy_guests().engines[&world().scheduler.process()];
  if (toy_guests().have_files) {
    state_->files = std::make_unique<schedules::ToyFiles>(job, state_->on_event);
  }
  state_->begin(std::move(peers));
}

void HostEngine::leave_plan() {
  state_->thread.request_stop();
  state_->ring();
  state_->thread.join();
  state_->peers.clear();
  state_->broken_links.clear();
}

// Guests that are kept go on from what they are, so they give wrong results if they have run since the checkpoint.
void HostEngine::take_plan(const HostJob& job, const Heirs& heirs, std::map<uint32_t, std::unique_ptr<PeerLink>> peers,
                           const std::optional<MemoryAddress>& /*shared*/) {
  const std::unique_ptr<State> earlier = std::move(state_);
  state_.reset(new State{job, earlier->on_event});  // NOLINT(modernize-make-unique): it cannot make an aggregate.
  EXPECT_EQ(earlier->clock, state_->clock);
  EXPECT_FALSE(earlier->busy_until || earlier->checkpoint);
  state_->began = earlier->began;
  state_->are_alive = earlier->are_alive;
  for (const auto& [heir, process] : heirs) {
    if (job.plan.workers[heir].host == job.host) {
      const auto worker = std::ranges::find(earlier->workers, process, &State::Worker::id);
      ASSERT_NE(worker, earlier->workers.end());
      for (const GuestId guest : job.plan.workers[heir].guests) {
        if (std::ranges::count(worker->guests, guest) > 0) {
          state_->links[guest] = earlier->links[guest];
        }
      }
    }
  }
  if ((state_->files = std::move(earlier->files))) {
    state_->files->keeper().note_restore(job.restore.value());
    for (const auto& [guest, link] : earlier->links) {
      state_->links.contains(guest) ? void() : state_->files->drop(guest);
    }
  }
  state_->begin(std::move(peers));
}

HostEngine::~HostEngine() {
  --toy_guests().engines[&world().scheduler.process()];
  state_->thread.request_stop();
  state_->ring();
}

void HostEngine::kill_workers() { state_->are_alive = false; }
std::filesystem::path HostEngine::give_up_blocks() { return {}; }
MemoryAddress HostEngine::memory_address() const { return {}; }
CoreScheduler HostEngine::core_scheduler() { return {state_->cores, {}}; }
void HostEngine::expect_state(uint64_t /*memory_bytes*/, const std::function<uint64_t()>& /*spare_bytes*/) {}
bool HostEngine::give_up_spare_memory() { return false; }
void HostEngine::expect_beats() {}
std::map<GuestId, uint64_t> HostEngine::bytes_in_blocks() const { return {}; }
std::vector<TracedCall> HostEngine::last_calls(uint32_t /*worker*/, GuestId /*guest*/) const { return {}; }

void HostEngine::note_pieces(Instant committed, const std::vector<std::string>& paths) {
  state_->files ? state_->files->keeper().note_committed(committed, paths) : void();
}

void HostEngine::request_hold() {
  state_->is_asked_to_hold = true;
  state_->ring();
}

void HostEngine::forget_before(network::CheckpointNumber committed) { state_->kept_since = committed; }

void HostEngine::feed(uint32_t peer, std::unique_ptr<PeerLink> link, network::CheckpointNumber since) {
  if (!link || (since >= state_->kept_since && !world().random.chance(toy_guests().chance_that_traffic_was_not_kept))) {
    state_->to_feed.emplace_back(peer, std::move(link));
    state_->ring();
  }
}

void HostEngine::checkpoint(network::CheckpointNumber number, Instant at, const fs::path& folder, Instant committed,
                            uint64_t /*spare_bytes*/) {
  EXPECT_GE(at, state_->clock) << "workers have passed the checkpoint";
  EXPECT_GT(number, std::exchange(state_->last_ordered, number));
  state_->files ? state_->files->keeper().begin_checkpoint(committed) : void();
  state_->checkpoint = {at, folder, committed};
  release();
}

void HostEngine::release() {
  if (state_->is_asked_to_hold && state_->are_alive) {
    state_->answer_hold();
  }
  state_->is_mute = false;
  state_->hold_at = kNever;
  state_->ring();
}

void HostEngine::permit(Instant until, bool replaces) {
  state_->permitted_until = replaces ? until : std::max(state_->permitted_until, until);
  state_->ring();
}

HostProgress HostEngine::progress() const {
  HostProgress progress;
  for (const State::Worker& worker : state_->workers) {
    progress.workers.push_back({.worker = worker.id, .clock = state_->clock, .task = Task::kPrograms});
  }
  return progress;
}

std::vector<Pulse> HostEngine::take_pulses() {
  if (!state_->are_alive || state_->workers.empty()) {
    return {};
  }
  return {{state_->workers.front().id, state_->thread_id, state_->pulse}};
}

}  // namespace simclock::engine
