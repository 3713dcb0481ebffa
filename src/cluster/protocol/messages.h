#pragma once

// A coordinator sends orders, and agents send notices. Each names its epoch, and is ignored in any other.
// No promise rests on their order or on their arriving.

#include <variant>

#include "cluster/protocol/handover.h"
#include "cluster/protocol/host_list.h"
#include "cluster/protocol/stall.h"
#include "cluster/protocol/stock.h"
#include "cluster/protocol/vote.h"
#include "engine/host_engine.h"

namespace simclock::cluster {

// Stop whatever belongs to an older epoch, and promise never to help one again.
struct Prepare {
  bool keeps_workers = false;  // They live on, unheard, until the next Start, Dismiss or Prepare.
  bool is_for_move = false;  // No worker has failed, so there is no reason to doubt the pieces that have been checked.
  SIMCLOCK_FIELDS(keeps_workers, is_for_move)
};

struct Commit {
  Ledger ledger;
  std::optional<CheckpointManifest> manifest;
  SIMCLOCK_FIELDS(ledger, manifest)
};

// In place of a Commit that only the clerks sync. Answered with Accepted, if none of the host's logs is gone or
// changed.
struct Confirm {
  uint64_t sequence = 0;
  std::vector<StoredFile> logs;      // The growing ones that the host keeps, as that ledger has them.
  std::optional<Version> committed;  // A commit that has taken the run further, to be synced as Vote::confirmed.
  Instant saved_until;               // By that commit.
  SIMCLOCK_FIELDS(sequence, logs, committed, saved_until)
};

struct Wanted {
  StoredFile file;
  std::vector<HostId> sources;    // Where to look, in order, unless the agent has a sound copy itself.
  std::vector<HostId> outsiders;  // Where to look after those. They are no members, so the coordinator reads from them.
  SIMCLOCK_FIELDS(file, sources, outsiders)
};

struct Obtain {
  enum class Purpose : uint8_t {
    kLiveLog,        // A second copy of a growing log. It overtakes the others.
    kKeep,           // A copy that counts, so it must be synced.
    kNewCheckpoint,  // The same, but the run can go on without it if the disk lacks room. Also for a new volume.
    kRestore,        // For the workers to read.
    kAhead,          // The same, for a move that is being prepared. It does no harm if some cannot be had.
    kReread,         // Fetch nothing, but read again whichever of the files the host counts as a copy of.
    kShed,           // Fetch nothing, but remove whichever of them it does not.
  };
  uint64_t id = 0;
  Purpose purpose = Purpose::kKeep;
  std::vector<Wanted> files;
  SIMCLOCK_FIELDS(id, purpose, files)
};

struct Start {
  engine::Plan plan;  // Its details are compressed.
  CheckpointId from;
  engine::PieceLabels labels;
  Fingerprints files_read;  // Guests may be given no other version of these.
  std::vector<std::string> packs;
  std::optional<Instant> hold_at;  // In a rehearsal. The workers wait there for a Start without it.
  Instant permitted_until = kNever;
  Fingerprints answers_given;  // Nor other answers than these.
  std::optional<Replay> replay;
  std::optional<Handover> handover;  // Never with a replay.
  Instant abridged_until;            // Guests' records before this are saved already, and are repeated only as hashes.
  SIMCLOCK_FIELDS(plan, from, labels, packs, files_read, hold_at, permitted_until, answers_given, replay, handover,
                  abridged_until)
};

// In place of a Start, for a host that has kept workers for which the epoch has no use.
struct Dismiss {
  SIMCLOCK_NO_FIELDS
};

// For a host without guests, when the workers want to run up to there. Answered with Present.
struct CallRoll {
  Instant until;
  SIMCLOCK_FIELDS(until)
};

// The workers may run up to there. It follows an engine::PermitWanted, once all are Present.
struct Permit {
  Instant until;
  bool replaces = false;  // Even a longer one.
  SIMCLOCK_FIELDS(until, replaces)
};

// Every runner has started its relay, so none has a reason to be silent on a link.
struct ExpectBeats {
  SIMCLOCK_NO_FIELDS
};

struct Hold {
  uint64_t round = 0;
  SIMCLOCK_FIELDS(round)
};

// Ends a hold: with a checkpoint if `at` is given.
struct EndHold {
  uint64_t round = 0;
  std::optional<Instant> at;
  Instant committed;  // Of the checkpoint that it may build on.
  network::CheckpointNumber number = 0;
  SIMCLOCK_FIELDS(round, at, committed, number)
};

// This checkpoint has been committed. Remove what it does not need of those older, and of all others of earlier epochs.
struct Prune {
  CheckpointId keep;
  std::vector<StoredFile> pieces;  // Those that the host may have, in case it has not had the manifest.
  uint64_t shelf = 0;              // The revision that has been committed.
  SIMCLOCK_FIELDS(keep, pieces, shelf)
};

// Write a volume of these logs. Answered with Merged.
struct Merge {
  std::string volume;
  std::vector<Wanted> logs;
  SIMCLOCK_FIELDS(volume, logs)
};

// Remove a checkpoint that no ledger will ever name.
struct Discard {
  CheckpointId checkpoint;
  SIMCLOCK_FIELDS(checkpoint)
};

// Begins a rehearsal of the `next` epoch, whose Obtain and Start are then carried out before its Prepare. Without
// `next`, ends it. Answered, in that epoch, with Listed or Trouble.
struct Rehearse {
  std::optional<Epoch> next;
  bool replays = false;  // It will start only the lost shares, for which there is room.
  SIMCLOCK_FIELDS(next, replays)
};

// Answered with Listed.
struct List {
  SIMCLOCK_NO_FIELDS
};

// The answer to PartWanted. It is short if the host lacks some of the bytes.
struct FilePart {
  uint64_t id = 0;
  std::string bytes;
  std::optional<std::string> failure;  // Why the host could not be reached.
  SIMCLOCK_FIELDS(id, bytes, failure)
};

// Call these hosts, whatever has been promised. Answered with Probed.
struct Probe {
  Hosts hosts;
  SIMCLOCK_FIELDS(hosts)
};

// A committed ledger says that the host is drained. It notes that on its disk, removes its checkpoint, and hangs up.
struct Release {
  bool is_from_adopted_run = false;  // It only notes that, for the run whose place this one has taken.
  SIMCLOCK_FIELDS(is_from_adopted_run)
};

struct Order {
  Epoch epoch;
  std::variant<Prepare, Commit, Confirm, Obtain, Start, Hold, EndHold, Prune, Discard, Rehearse, List, CallRoll, Permit,
               FilePart, ExpectBeats, Probe, HostList, HostAnswer, Release, Merge, Dismiss>
      body;
  SIMCLOCK_FIELDS(epoch, body)
};

struct Promised {
  Vote vote;
  Inventory inventory;
  std::map<Share, Epoch> survivors;  // The workers that it has kept, and the epoch that they last worked for.
  SIMCLOCK_FIELDS(vote, inventory, survivors)
};

struct Probed {
  Hosts unreached;
  SIMCLOCK_FIELDS(unreached)
};

struct Listed {
  Inventory inventory;
  SIMCLOCK_FIELDS(inventory)
};

// The agent has promised the later epoch that the notice names.
struct Outbid {
  SIMCLOCK_NO_FIELDS
};

struct Accepted {
  uint64_t sequence = 0;
  uint64_t noted_until = 0;  // In the agent's own log, where the last ledger ends. A Logged will take that in.
  SIMCLOCK_FIELDS(sequence, noted_until)
};

// The setup and the files sent apart, which every member has.
inline constexpr const char* kScenarioFiles = "the scenario's files";

struct Obtained {
  uint64_t id = 0;
  std::optional<std::string> missing;  // A file that no source has a sound copy of.
  bool fits = true;
  // For kReread: the synced copies that it has found sound, and kScenarioFiles.
  std::vector<std::string> read;
  SIMCLOCK_FIELDS(id, missing, fits, read)
};

// The volume is not synced yet. It has no length if the host could not write it, which is no trouble.
struct Merged {
  StoredFile volume;
  SIMCLOCK_FIELDS(volume)
};

// Of a file on one of Wanted::outsiders.
struct PartWanted {
  uint64_t id = 0;
  HostId source = 0;
  std::string name;
  uint64_t offset = 0;
  uint64_t length = 0;
  SIMCLOCK_FIELDS(id, source, name, offset, length)
};

// This much of the agent's own log is on its disk.
struct Logged {
  StoredFile log;
  SIMCLOCK_FIELDS(log)
};

struct Present {
  Instant until;
  SIMCLOCK_FIELDS(until)
};

struct Held {
  uint64_t round = 0;
  Instant at;  // kNever if a worker has finished, or is busy with a checkpoint of an earlier epoch.
  SIMCLOCK_FIELDS(round, at)
};

// The host's new pieces are on its disk.
struct Checkpointed {
  Instant at;
  std::vector<StoredFile> pieces;
  Duration cost{};   // How long its workers took to write them.
  bool fits = true;  // If not, there are no pieces.
  engine::PacksByGuest packs;
  engine::PieceLabels labels;
  SIMCLOCK_FIELDS(at, pieces, cost, fits, packs, labels)
};

// All the host's workers have reached the end, and the outcome's files are on its disk.
struct Done {
  Outcome outcome;
  SIMCLOCK_FIELDS(outcome)
};

struct Trouble {
  enum class Kind : uint8_t {
    kWorker,         // A worker died.
    kHost,           // The host lacks a kernel feature or a resource.
    kDisk,           // Its disk is failing, or its data folder changed under it.
    kPeer,           // It cannot reach `peer`.
    kShortOfMemory,  // No fault: the plan gave it more than it has room for.
    kShortOfDisk,
    kShortForRecords,
    kOtherProgram,  // It lacks the run's version of a program or library. It can still vote and keep copies.
    kOtherFile,     // A worker has found the same of some file, and ended.
    kWrongAddress,  // The address of `peer` leads it to another host.
    kCannotReplay,  // No fault: all workers must go back to the checkpoint.
    kSpoiltLog,     // A copy of a log that it was counted on for is gone or damaged.
    kFullDisk,      // Its disk is so full that it cannot vote.
  };
  Kind kind = Kind::kWorker;
  std::string reason;
  HostId peer = 0;
  SIMCLOCK_FIELDS(kind, reason, peer)
};

// Summed over the cores that an agent may use, whoever used them.
struct MachineTime {
  Duration busy{};
  Duration agent{};  // The part of that in which the agent relayed, hashed and copied.
  Duration idle{};
  Duration awaiting_disk{};
  Duration stolen{};  // By a hypervisor.
  SIMCLOCK_FIELDS(busy, agent, idle, awaiting_disk, stolen)
};

// Summed over a host's workers.
struct WorkerUsage {
  uint64_t memory_bytes = 0;
  uint64_t peak_memory_bytes = 0;
  Duration running{};
  Duration queued{};  // Ready to run, while something else had the core.
  Duration absent{};  // Not a sum: the whole host stood still, as under a CPU quota or a busy hypervisor.
  MachineTime machine;
  SIMCLOCK_FIELDS(memory_bytes, peak_memory_bytes, running, queued, absent, machine)
};

// What a host's clock was waiting for at one moment.
struct Hindrance {
  Task task = Task::kStarting;
  std::optional<GuestId> guest;
  SIMCLOCK_FIELDS(task, guest)
};

struct CoreCount {
  uint32_t own = 0;   // That the host's workers have to themselves.
  uint32_t idle = 0;  // That no run has claimed, and nothing uses.
  SIMCLOCK_FIELDS(own, idle)
};

struct Heartbeat {
  engine::HostProgress progress;
  WorkerUsage usage;
  std::vector<GuestId> seen_running;  // At each look since the last heartbeat: a profile of the guests.
  std::vector<Hindrance> hindrances;  // At the same looks.
  std::optional<CoreCount> cores;
  std::map<Task, Duration> tasks;  // Of all its workers, by those looks.
  SIMCLOCK_FIELDS(progress, usage, seen_running, hindrances, cores, tasks)
};

// Of a traced guest that has long held its worker. They may never be saved.
struct LastCalls {
  GuestId guest = 0;
  std::vector<engine::TracedCall> calls;
  SIMCLOCK_FIELDS(guest, calls)
};

// A job of the host's Copier is taking long, and has just finished a step.
struct Copying {
  SIMCLOCK_NO_FIELDS
};

struct Notice {
  Epoch epoch;
  std::variant<Promised, Listed, Outbid, Accepted, Obtained, Logged, Held, Checkpointed, Done, Trouble, Heartbeat,
               Stall, Stock, LastCalls, engine::PermitWanted, engine::Replayed, Present, PartWanted, Probed,
               HostRequest, Merged, Copying>
      body;
  SIMCLOCK_FIELDS(epoch, body)
};

}  // namespace simclock::cluster
