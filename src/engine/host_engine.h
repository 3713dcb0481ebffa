#pragma once

// One host's share of a plan: its workers, and the relay between them and the other hosts.
// It notices no faults. When a peer goes silent, virtual time just stops, until another engine stands in for that one.

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/disk_reserve.h"
#include "base/task.h"
#include "blocks/listing.h"
#include "engine/images/spooled_pack.h"
#include "engine/piece_label.h"
#include "engine/planner.h"
#include "engine/sync/core_scheduler.h"
#include "guest/guest.h"
#include "guest/sightings.h"
#include "network/transit.h"
#include "records/segment.h"

namespace simclock::engine {

// An ordered, reliable, message-framed connection to one other host. Only the relay's thread calls it, and no call
// blocks. Once it has broken, receive throws.
class PeerLink {
 public:
  virtual ~PeerLink() = default;
  [[nodiscard]] virtual int descriptor() const = 0;
  // Sends what it can at once, and keeps the rest for flush.
  virtual void send(ByteView message) = 0;
  // Returns whether nothing is left unsent.
  virtual bool flush() = 0;
  // Hands over every whole message that has arrived.
  virtual void receive(const std::function<void(ByteView)>& on_message) = 0;
  // Nobody waits for it unless something has been sent. So a cut need not be looked for while it is idle.
  virtual void expect_idleness() {}
};

// A checkpoint is a set of files, its pieces: one for each worker's part of the network, and packs of guests' state.
// It shares packs with earlier checkpoints. To restore, a host needs its own guests' packs, and the network pieces that
// a PieceFinder names.
std::string network_piece_name(uint32_t worker);

using PacksByGuest = std::map<GuestId, std::set<PackId>>;

struct RestorePoint {
  Instant at;
  std::string folder;
  PieceLabels labels;
  std::vector<std::string> packs;  // Their paths.

  // A checkpoint is a cut in the old plan's shifted time. Under another plan's offsets some of its packets are due
  // earlier, so every worker starts before the first of them. None can reach a guest before the cut.
  [[nodiscard]] Instant first_clock(const Plan& plan) const;
  SIMCLOCK_FIELDS(at, folder, labels, packs)
};

struct HostJob {
  scenario::Scenario scenario;
  Plan plan;
  uint32_t host = 0;
  std::string worker_program;
  std::string bundle_folder;
  std::vector<guest::Sighting> known_answers;  // About those files and the host's. No guest may get another.
  std::string scratch_folder;                  // Empty, and the caller's to remove.
  std::string checkpoints_folder;              // Only to see what they take of the disk.
  std::vector<int> cpus;                       // The cores that this host's workers may use.
  std::vector<GuestId> traced_guests;
  std::optional<RestorePoint> restore;
  Instant hold_at = kNever;          // The workers wait there for release. It is the start of an interval.
  Instant stop_at = kNever;          // The same, but no release takes them past it.
  Instant permitted_until = kNever;  // The workers ask before they pass it.
  Instant abridged_until;            // As for a records::Recorder.
  Duration beat = 5s;                // How often each link to another host shows that it is alive.
  uint32_t spare_cores = 0;          // Of this host, beside its workers'.
  // How many bytes may be kept for feed(), as things stand. Workers are not told.
  std::function<uint64_t()> most_kept_bytes = [] { return 0; };
  // The number of `restore`, if the other hosts have gone on from there with an engine that is lost. Each link then
  // leads to one that feeds it. They hear nothing of this engine while it has a `hold_at`.
  std::optional<network::CheckpointNumber> replays_from;
  std::set<uint32_t> fellows;  // The other hosts that are replayed with it. It has a link to each of those too.
  // Workers get the scenario apart, since it outlasts a plan.
  SIMCLOCK_FIELDS(plan, host, worker_program, bundle_folder, known_answers, scratch_folder, cpus, traced_guests,
                  restore, hold_at, stop_at, permitted_until, abridged_until, beat, spare_cores, replays_from, fellows)
};

struct Recorded {
  uint32_t worker = 0;
  records::Segment segment;
  // That the worker has not reported before, by the start of the interval in which they were made.
  std::map<Instant, std::vector<guest::Sighting>> sightings;
  SIMCLOCK_FIELDS(worker, segment, sightings)
};

// The answer to request_hold: the worker will not pass `at`, a multiple of records::kInterval.
struct Holding {
  uint32_t worker = 0;
  Instant at;
  SIMCLOCK_FIELDS(worker, at)
};

// A worker has come to the end of its permit. `until` is the end of the next interval in which anything may happen.
struct PermitWanted {
  Instant until;
  SIMCLOCK_FIELDS(until)
};

// The pieces are written but not synced, and the worker's segments up to `at` came before this.
struct CheckpointWritten {
  uint32_t worker = 0;
  Instant at;
  std::vector<WrittenPack> pieces;  // Those that are new.
  PacksByGuest packs;
  WallTime began;
  bool fits = true;  // If the disk lacked room, there are no pieces, and the worker goes on all the same.
  std::map<GuestId, uint64_t> memory_bytes;  // In each guest's image, which is all of it but the files.
  WallTime went_on;
  uint64_t spool_wanted = 0;
  // A worker first sends one with nothing else for each such pack. The engine reports them among the pieces.
  std::optional<SpooledPack> spooled;
  PieceLabel label;
  blocks::PackIds block_packs;  // That the worker has pinned. The engine reports the new ones among the pieces too.
  SIMCLOCK_FIELDS(worker, at, label, pieces, packs, began, fits, memory_bytes, went_on, spool_wanted, spooled,
                  block_packs)
};

// Follows the worker's last segment. A hold or checkpoint that is still open will never be answered.
struct Finished {
  uint32_t worker = 0;
  Instant end;                        // The same on every worker.
  std::vector<std::string> failures;  // Why its guests fail the run, if they do.
  std::map<GuestId, guest::Report> reports;
  // The catalog and packs of what its guests left, by their paths. They are not synced, and last as the scratch folder.
  std::vector<WrittenPack> files;
  SIMCLOCK_FIELDS(worker, end, failures, reports, files)
};

// The workers have said again all that the other hosts had heard from the lost ones. Before this, nothing that any
// worker of the run has recorded may be relied on, and none may be asked to hold.
struct Replayed {
  SIMCLOCK_NO_FIELDS
};

struct Broken {
  enum class Cause : uint8_t {
    kWorkerDied,  // Killed, crashed, or stopped by its host (a failing disk): worth repeating.
    kHostUnfit,   // The host lacks a kernel feature or a resource.
    kPeerLink,
    kReplayDiffers,  // Or the workers cannot take a new plan as they are.
    kGuestsFillDisk,
    kOtherVersionOfHostsFile,
    kDiskRefusedFiles,  // For a lack of room that it had not shown, as under a quota.
  };
  Cause cause = Cause::kWorkerDied;
  std::string reason;
  uint32_t peer = 0;  // For kPeerLink.
  SIMCLOCK_FIELDS(cause, reason, peer)

  static Broken for_lack_of_room(const std::exception& error, const std::string& for_what) {
    return {is_unforeseen_lack_of_room(error) ? Cause::kDiskRefusedFiles : Cause::kGuestsFillDisk,
            "its disk has no room " + for_what};
  }
};

using EngineEvent = std::variant<Recorded, Holding, PermitWanted, CheckpointWritten, Finished, Broken, Replayed>;

struct WorkerProgress {
  uint32_t worker = 0;
  Instant clock;
  uint64_t packets_sent = 0;            // By its guests, since the start of the run.
  Duration waited{};                    // Wall time spent waiting for other workers, in this epoch.
  Duration spun{};                      // The part of that in which it did not sleep.
  std::optional<uint32_t> waiting_for;  // The worker that holds it back now.
  std::optional<GuestId> running;       // The guest that is inside a grant now.
  uint64_t grants = 0;                  // While this and `running` stand still, that guest is computing.
  uint64_t pulse = 0;                   // While this does too, so does the guest's clock.
  std::optional<GuestId> creeping;      // A guest that spins, and whose clock hardly moves.
  Duration crept_for{};                 // Wall time in which it has held its worker.
  uint64_t host_delays = 0;             // It rises some times a second while only the host makes `running` slow.
  Task task = Task::kStarting;
  Duration computed{};  // Its guests' virtual CPU time in this epoch, up to the last interval that it has closed.
  uint32_t guests_yet_to_start = 0;  // As of then.
  SIMCLOCK_FIELDS(worker, clock, packets_sent, waited, spun, waiting_for, running, grants, pulse, creeping, crept_for,
                  host_delays, task, computed, guests_yet_to_start)
};

// A line of strace.
struct TracedCall {
  Instant at;
  std::string text;
  SIMCLOCK_FIELDS(at, text)
};

struct HostProgress {
  std::vector<WorkerProgress> workers;
  uint64_t messages_sent = 0;  // To other hosts, in this epoch.
  SIMCLOCK_FIELDS(workers, messages_sent)
};

// A worker or the relay. While its count stands still it is in one long piece of work, or something has stopped it.
struct Pulse {
  std::optional<uint32_t> worker;  // Nothing for the relay.
  pid_t thread = 0;
  uint64_t count = 0;
};

// The hosts that `host` needs a link to.
std::set<uint32_t> peers_of(const Plan& plan, uint32_t host);

// Where another process of this user and machine finds an engine's shared memory.
struct MemoryAddress {
  pid_t process = 0;
  int descriptor = -1;
  uint64_t inode = 0;  // The other two may since have been used again.
};

// For workers of a new plan: the worker of the plan before whose process each takes over, with the guests that it
// keeps.
using Heirs = std::map<uint32_t, uint32_t>;

class HostEngine {
 public:
  // Starts the workers, which die with this process. `peers` has a link to each of peers_of().
  // `on_event` is called from several threads, in order for each worker. While it blocks, that worker's clock soon
  // stops.
  // If the plan shares memory there are no `peers`. One host makes the memory, with cores for all, and the others
  // are given its address as `shared`.
  HostEngine(const HostJob& job, std::map<uint32_t, std::unique_ptr<PeerLink>> peers,
             std::function<void(EngineEvent)> on_event, const std::optional<MemoryAddress>& shared = {});
  // Kills the workers and their guests. Keep the engine until every host has finished: its relay may still be needed.
  ~HostEngine();
  // The links stay open, so that no other host takes this one to be cut off.
  void kill_workers();
  // Once every worker has finished. Returns a folder that nothing needs any more, or nothing.
  std::filesystem::path give_up_blocks();

  // The workers must stand at the checkpoint that they wrote last. The links close, and no more is said of them.
  void leave_plan();
  // After that, as if it were made anew for a `job` that restores that checkpoint, and has the same folders. But guests
  // that stay in a process are left as they are, and only the others' packs need be here.
  void take_plan(const HostJob& job, const Heirs& heirs, std::map<uint32_t, std::unique_ptr<PeerLink>> peers,
                 const std::optional<MemoryAddress>& shared = {});

  [[nodiscard]] MemoryAddress memory_address() const;
  CoreScheduler core_scheduler();

  // Every worker answers with Holding, then waits there for checkpoint or release.
  void request_hold();
  // `at` is the largest time that any worker of the run holds at. Workers run to it, write their pieces and go on.
  // They rely on what the checkpoint at `committed` has, which is the last that they wrote or restored to count.
  // Up to `spare_bytes` of memory are kept from then on, so that later checkpoints can be written while workers go on.
  void checkpoint(network::CheckpointNumber number, Instant at, const std::filesystem::path& folder, Instant committed,
                  uint64_t spare_bytes = 0);
  // That checkpoint counts, so nothing will be replayed from an earlier one.
  void forget_before(network::CheckpointNumber committed);
  // The one at this instant counts, and has these among its pieces. This host may have copies of other hosts' there.
  void note_pieces(Instant committed, const std::vector<std::string>& paths);
  // Sends an engine that stands in for `peer` all that was sent to that since the checkpoint, or closes the link if it
  // has not all been kept. At its first word it takes the peer's place. If the link breaks before, the peer keeps it.
  void feed(uint32_t peer, std::unique_ptr<PeerLink> link, network::CheckpointNumber since);
  // Call it as the workers' memory grows, so that some is ready for the first checkpoint too.
  void expect_state(uint64_t memory_bytes, const std::function<uint64_t()>& spare_bytes);
  // Returns whether there was any.
  bool give_up_spare_memory();
  void release();
  // Lets the workers run up to the start of an interval, or to the end if it is kNever. A longer permit stands, unless
  // this one `replaces` it. A worker that is past the new one then stops where it is.
  void permit(Instant until, bool replaces = false);
  // From now on, a link is given up for its silence even if nothing has ever come through it.
  void expect_beats();

  [[nodiscard]] HostProgress progress() const;
  // For each of its guests. A block that several have counts for the first to store it.
  [[nodiscard]] std::map<GuestId, uint64_t> bytes_in_blocks() const;
  // Each that waits for another counts on within 100 ms of this call. Workers that have ended, or that `on_event` keeps
  // waiting, are left out.
  std::vector<Pulse> take_pulses();
  // Of a traced guest on this host, even if they are in no segment yet.
  [[nodiscard]] std::vector<TracedCall> last_calls(uint32_t worker, GuestId guest) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace simclock::engine
