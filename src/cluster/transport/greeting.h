#pragma once

// How a connection to an agent begins, and the conversations that are not part of the protocol proper.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "base/content_id.h"
#include "cluster/protocol/host_list.h"
#include "cluster/protocol/vote.h"
#include "cluster/transport/caretaker_call.h"
#include "cluster/transport/socket.h"

namespace simclock::cluster {

// Comes first in a greeting, and changes whenever any message does.
inline constexpr uint32_t kWireVersion = 17;

// Answered with Facts. The caller may then hang up, or send Join.
struct Inquiry {
  std::vector<std::string> files;        // To take fingerprints of.
  std::optional<HostAddress> neighbour;  // To measure the round trip to.
  bool time_cores = false;
  bool run_has_ended = false;     // Its end is saved on two hosts, so no checkpoint is needed.
  bool run_is_abandoned = false;  // No ledger of it was ever proposed, so its folder may go.
  bool run_is_replaced = false;   // Its study begins it again under another id, so it needs this host no more.
  // For guest::HostAnswers. The answers come among the fingerprints.
  std::vector<std::string> questions;
  int64_t epoch_seconds = 0;
  std::optional<Proof> proof;  // Another host's, for this one to keep too.
  SIMCLOCK_FIELDS(files, neighbour, time_cores, run_has_ended, run_is_abandoned, run_is_replaced, questions,
                  epoch_seconds, proof)
};

// The connection is then one of the epoch's links between hosts.
struct PeerCall {
  Epoch epoch;
  uint32_t from = 0;  // Both are shares.
  uint32_t to = 0;
  std::optional<uint64_t> fed_since;  // If the caller is replayed and the other is not: the number of the checkpoint.
  SIMCLOCK_FIELDS(epoch, from, to, fed_since)
};

// Any number of ReadRequests follow.
struct FileCall {
  SIMCLOCK_NO_FIELDS
};

// Has the agent read its copies of these in full. Answered with SoundCopies.
struct CopyCheck {
  std::vector<StoredFile> logs;
  std::vector<ContentId> sent;
  // Nothing else rereads an ended run, so the agent then also renews the parity of these files and of the volumes.
  bool has_ended = false;
  std::vector<StoredFile> volumes;
  bool syncs = false;  // A coordinator that was cut short may have left a copy that is only in the page cache.
  SIMCLOCK_FIELDS(logs, sent, has_ended, volumes, syncs)
};

struct SoundCopies {
  std::set<std::string> names;  // The setup's too, if it is sound.
  SIMCLOCK_FIELDS(names)
};

// Has the agent make its copies of these files of an ended run sound, and sync them. Answered with SoundCopies.
struct MendCall {
  struct File {
    StoredFile file;  // The setup and the scenario's large files have no checksum here.
    std::vector<HostId> sources;
    SIMCLOCK_FIELDS(file, sources)
  };

  std::vector<File> files;
  std::vector<HostAddress> addresses;  // Of every host.
  bool is_unhurried = false;
  SIMCLOCK_FIELDS(files, addresses, is_unhurried)
};

// Answered with FolderAnswer.
struct FolderCall {
  bool discards = false;  // The user has asked for the run's whole folder to be removed.
  SIMCLOCK_FIELDS(discards)
};

struct FolderAnswer {
  Inventory files;  // The final ones.
  std::optional<std::string> refusal;
  SIMCLOCK_FIELDS(files, refusal)
};

// Any number of BookingRequests follow, each answered with BookedByOthers. The booking ends with the connection.
struct BookingCall {
  SIMCLOCK_NO_FIELDS
};

struct BookingRequest {
  uint32_t cores = 0;
  SIMCLOCK_FIELDS(cores)
};

// In cores.
struct BookedByOthers {
  uint32_t all = 0;
  uint32_t earlier = 0;
  SIMCLOCK_FIELDS(all, earlier)
};

// Answered with SpeedTrial.
struct SpeedCall {
  SIMCLOCK_NO_FIELDS
};

struct SpeedTrial {
  double share_of_a_core = 1;
  SIMCLOCK_FIELDS(share_of_a_core)
};

struct Greeting {
  uint32_t wire_version = kWireVersion;
  std::string run;
  std::variant<Inquiry, PeerCall, FileCall, BookingCall, CopyCheck, CaretakerCall, HostRequest, Ballot, FolderCall,
               SpeedCall, MendCall>
      purpose;
  Duration patience = 5s;  // The caller gives up on an agent that sends nothing for this long.
  bool asks_who = false;   // The first answer is then JoinedAs.
  SIMCLOCK_FIELDS(wire_version, run, purpose, patience, asks_who)
};

// The agent's number in the run, by each coordinator that is connected to it.
struct JoinedAs {
  Hosts hosts;
  SIMCLOCK_FIELDS(hosts)
};

struct Capacity {
  uint64_t machine = 0;  // The same for agents that share cores and memory.
  uint32_t cores = 0;
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
  uint64_t descriptors = 0;
  SIMCLOCK_FIELDS(machine, cores, memory_bytes, disk_bytes, descriptors)
};

// By a name for people: a checksum of how this host behaves in that respect. CPUs of several models may have the same.
using Traits = std::map<std::string, uint64_t>;

struct Facts {
  uint32_t wire_version = kWireVersion;
  uint64_t build = 0;
  uint64_t instance = 0;  // Tells one agent from another, whatever names they are reached by.
  std::string rack;       // By its `--rack`.
  bool had_sigterm = false;
  std::string data_folder;
  uint64_t data_folder_id = 0;  // See identify_folder.
  Capacity capacity;
  std::optional<std::string> defect;  // Why it cannot run guests at all.
  std::optional<std::string> defect_for_vms;
  Fingerprints fingerprints;
  Traits traits;
  std::optional<Duration> round_trip;
  std::optional<Duration> core_time;  // For a job that is the same on every host.
  // What it has of the run.
  std::optional<HostId> host;
  std::optional<HostId> founded_as;  // If this disk was one of those that the run began on.
  std::string founded_in;            // The rack that `run` was given for it. No ledger may have that yet.
  Vote vote;
  Inventory inventory;
  uint64_t setup_checksum = 0;  // 0 if it has no sound setup.
  bool is_at_work = false;      // For some coordinator.
  bool may_be_old = false;      // See Seat.
  // Only if its vote has no ledger: see VoteFile.
  bool has_lost_vote = false;
  std::optional<Ledger> lost_ledger;
  std::optional<std::string> failure;  // Why it could not find out. Nothing else is then told.
  SIMCLOCK_FIELDS(wire_version, build, instance, rack, had_sigterm, data_folder, data_folder_id, capacity, defect,
                  defect_for_vms, fingerprints, traits, round_trip, core_time, host, founded_as, founded_in, vote,
                  inventory, setup_checksum, is_at_work, may_be_old, has_lost_vote, lost_ledger, failure)
};

// More than a jumbo frame. It goes each way at a join, so that a host that exchanges only small packets stays out.
inline constexpr size_t kBallastBytes = 10'000;

// A new run's share of a state that another run has saved. It also gets whatever its host has of that run.
struct Loan {
  struct File {
    StoredFile file;
    std::vector<HostId> holders;  // Among `lenders`.
    SIMCLOCK_FIELDS(file, holders)
  };

  std::string run;  // Empty if there is none.
  std::vector<HostAddress> lenders;
  std::vector<File> files;
  SIMCLOCK_FIELDS(run, lenders, files)
};

// The run's setup follows in chunks, if `setup_bytes` is not 0. Answered with Joined; then orders and notices flow.
struct Join {
  HostId host = 0;
  std::vector<HostAddress> addresses;  // Of every host.
  Duration host_timeout{};
  uint64_t setup_bytes = 0;
  std::string adopts;                    // Another run, whose records and checkpoints this one starts with.
  bool founds = false;                   // The run is new, and has had no epoch yet.
  std::string founds_in;                 // The rack that `run` was given for this host.
  std::set<std::string> disputed_steps;  // Of the hosts' ways to the programs.
  std::string ballast;
  Loan loan;
  bool is_by_deputy = false;  // Who then gives way to a user's command.
  bool renames_disk = false;  // It is a copy of another host's.

  SIMCLOCK_FIELDS(host, addresses, host_timeout, setup_bytes, adopts, founds, founds_in, disputed_steps, ballast, loan,
                  is_by_deputy, renames_disk)
};

struct Joined {
  std::optional<std::string> refusal;
  Vote vote;
  // Of the scenario's large files. If there are any, each is then sent in turn, and the agent answers again.
  std::vector<ContentId> lacking;
  std::optional<Duration> stalled_for;  // Its disk has stood still over those files. The real answer is yet to come.
  std::string ballast;
  SIMCLOCK_FIELDS(refusal, vote, lacking, stalled_for, ballast)
};

// Answered with the bytes, in chunks. An empty chunk ends the answer early: the agent does not have them all.
struct ReadRequest {
  struct Stretch {
    uint64_t start = 0;
    uint64_t end = 0;
    SIMCLOCK_FIELDS(start, end)
  };
  using Digest = std::array<uint8_t, 32>;

  std::string name;
  uint64_t offset = 0;
  uint64_t length = 0;
  // Of the file up to the end of those bytes. A host whose copy lacks it, even when mended, then sends nothing.
  std::optional<uint64_t> checksum;
  // In order, and among those bytes. The caller believes that it has them, so their SHA-256 ends the answer instead.
  std::vector<Stretch> skipped;
  // For a file of the scenario, which may have terabytes of holes. Each chunk then begins with its offset, and zeros
  // are left out. If the file ends in zeros, the last chunk has only the offset of the end.
  bool omits_zeros = false;

  [[nodiscard]] uint64_t bytes_in_answer() const {
    uint64_t bytes = length + (skipped.empty() ? 0 : sizeof(Digest));
    for (const Stretch& stretch : skipped) {
      bytes -= stretch.end - stretch.start;
    }
    return bytes;
  }
  SIMCLOCK_FIELDS(name, offset, length, checksum, skipped, omits_zeros)
};

}  // namespace simclock::cluster
