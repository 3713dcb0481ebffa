#pragma once

// What a run's hosts agree on. Everything else that a coordinator knows can be worked out again from these.

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/fields.h"
#include "base/packet.h"
#include "base/time.h"
#include "cluster/protocol/charter.h"
#include "engine/piece_label.h"
#include "engine/planner.h"
#include "guest/guest.h"

namespace simclock::cluster {

// A position in the run's list of hosts.
using HostId = uint32_t;
using Hosts = std::set<HostId>;

// In place of a host, as a source of logs: the coordinator's results folder.
inline constexpr HostId kResultsFolder = ~HostId{0};

std::string host_name(HostId host);
// With commas between them.
std::string host_names(const Hosts& hosts);

// One coordinator's attempt to go on with the run, on a fixed set of hosts and under one plan.
struct Epoch {
  uint32_t number = 0;
  uint32_t coordinator = 0;  // Random, so that two coordinators never use the same epoch.

  [[nodiscard]] std::string name() const;
  auto operator<=>(const Epoch&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  SIMCLOCK_FIELDS(number, coordinator)
};

struct Version {
  Epoch epoch;
  uint64_t sequence = 0;

  auto operator<=>(const Version&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  SIMCLOCK_FIELDS(epoch, sequence)
};

// Those whose votes count: each host with the id of its disk, so that a host that lost its disk is someone else.
using Electorate = std::map<HostId, uint64_t>;

// In place of a disk's id, before a run's first ledger has named them.
inline constexpr uint64_t kAnyDisk = 0;

Hosts hosts_of(const Electorate& electorate);
// Whether they vote just now or are lost.
Electorate undrained_hosts(const Charter& charter);

// The first `length` bytes of a file in a host's folder for the run.
struct StoredFile {
  std::string name;
  uint64_t length = 0;
  uint64_t checksum = 0;

  bool operator==(const StoredFile&) const = default;
  // Hosts write and remove files by this name, and a ledger or manifest may have come in anyone's results folder.
  template <class Archive>
  void serialize(Archive& archive) {
    archive(name, length, checksum);
    if constexpr (Archive::is_loading::value) {
      require_own_name();
    }
  }
  // Throws std::runtime_error if it leads out of the run's folder.
  void require_own_name() const;
};

// What a host's folder appears to hold: names and lengths, not yet checked.
using Inventory = std::map<std::string, uint64_t>;

// Checksums of a host's own files by path; 0 for one that is not there.
using Fingerprints = std::map<std::string, uint64_t>;

// Packets whose fate is not yet recorded, by the interval that they were sent in; see records::SegmentSummary.
using Unresolved = std::map<int64_t, int64_t>;

// At time 0 there is nothing to store: the scenario is that checkpoint.
struct CheckpointId {
  Epoch epoch;
  Instant at;

  // Names sort as the ids do.
  [[nodiscard]] std::string folder() const;
  auto operator<=>(const CheckpointId&) const = default;  // NOLINT(modernize-use-nullptr): clang 14 errs.
  SIMCLOCK_FIELDS(epoch, at)
};

inline constexpr const char* kCheckpointsFolder = "checkpoints";
inline constexpr const char* kLogsFolder = "records";
// It has a folder for each epoch that reached the end, with the packs and catalogs of the files that guests left.
inline constexpr const char* kFilesFolder = "files";

bool is_final_file(const std::string& name);

// The file that `host` appends its workers' segments to during `epoch`.
std::string log_name(Epoch epoch, HostId host);
// For the volumes that `epoch` makes.
std::string volume_name(Epoch epoch, uint32_t number);
bool is_volume(const std::string& name);

// By a log's name: where one of its frames begins.
using LogOffsets = std::map<std::string, uint64_t>;

// What a coordinator that keeps no results needs of the records before a checkpoint, so that it reads only the rest.
struct LedgerBookmark {
  // Of a log that is not here, it needs nothing if an earlier epoch than the checkpoint's wrote it, and otherwise all.
  // Without any, it needs all logs.
  std::optional<LogOffsets> unread_from;
  std::string sightings;  // Those that bind the run, encoded and compressed.
  SIMCLOCK_FIELDS(unread_from, sightings)
};

// For a later manifest, which can have no bookmark of its own. Logs that are freed have left nothing else.
inline std::optional<LedgerBookmark> sightings_of(const std::optional<LedgerBookmark>& bookmark) {
  return bookmark ? std::optional(LedgerBookmark{.sightings = bookmark->sightings}) : std::nullopt;
}

struct CheckpointManifest {
  CheckpointId id;
  Unresolved unresolved;
  std::vector<StoredFile> pieces;  // Packs may lie in the folders of earlier checkpoints.
  uint32_t network_pieces = 0;
  Fingerprints files_read;  // Some of those that guests have read from their hosts so far, as they saw them.
  std::map<GuestId, std::set<uint64_t>> packs;  // That each guest needs.
  std::map<GuestId, engine::GuestSize> sizes;   // As last measured, for a coordinator that has not seen them run.
  engine::PieceLabels labels;
  std::optional<LedgerBookmark> bookmark;

  // Of the files of a guest that has this size, those that a restore uses where they lie.
  [[nodiscard]] uint64_t bytes_in_packs(GuestId guest, const engine::GuestSize& size) const {
    return packs.contains(guest) && sizes.contains(guest) ? std::min(sizes.at(guest).block_bytes, size.file_bytes) : 0;
  }
  SIMCLOCK_FIELDS(id, unresolved, pieces, network_pieces, files_read, SinceFormat(3, packs), SinceFormat(4, sizes),
                  SinceFormat(6, labels), SinceFormat(11, bookmark))
};

// The records of one epoch. Unless it is the first, it repeats what earlier ones recorded after `from`.
struct EpochLogs {
  uint32_t epoch = 0;  // Its number.
  Instant from;
  std::vector<StoredFile> logs;
  // How far the run was final when this epoch began. What earlier ones recorded from there on counts for nothing.
  Instant takes_over_at = kNever;
  bool frames_name_their_log = false;

  bool operator==(const EpochLogs&) const = default;
  SIMCLOCK_FIELDS(epoch, from, logs, SinceFormat(4, takes_over_at), SinceFormat(5, frames_name_their_log))
};

// Larger logs stay files of their own. It is part of the format.
inline constexpr uint64_t kLargestMergedLog = 4 << 20;

// One file in place of the small logs of some past epochs. See store/volume.h.
struct Volume {
  StoredFile file;
  uint32_t first_epoch = 0;
  uint32_t last_epoch = 0;

  [[nodiscard]] bool takes(uint32_t epoch, const StoredFile& log) const {
    return first_epoch <= epoch && epoch <= last_epoch && log.length <= kLargestMergedLog;
  }
  bool operator==(const Volume&) const = default;
  SIMCLOCK_FIELDS(file, first_epoch, last_epoch)
};

// An *archive*: a results folder that its user keeps for good. It has been checked against the logs up to some epoch.
struct KeptFolder {
  std::string machine;
  std::string folder;
  uint64_t folder_id = 0;  // The same for one folder that two machines have mounted.
  uint32_t last_epoch = 0;

  bool operator==(const KeptFolder&) const = default;
  SIMCLOCK_FIELDS(machine, folder, folder_id, last_epoch)
};

// Where the logs of past epochs are, unless they are still files of their own.
struct Shelf {
  std::vector<Volume> volumes;       // Oldest first.
  std::vector<KeptFolder> archives;  // One for each machine.
  uint32_t freed_epoch = 0;          // Only archives have the records up to this one's.
  uint64_t revision = 0;             // Counts its changes.

  [[nodiscard]] bool has_freed(uint32_t epoch) const { return freed_epoch > 0 && epoch <= freed_epoch; }
  bool operator==(const Shelf&) const = default;
  SIMCLOCK_FIELDS(volumes, archives, freed_epoch, revision)
};

struct Recovery {
  std::string lost;
  std::string cause;
  Instant at;
  Instant resumed_from;
  Duration wall{};                          // From the last sign of life until the clock was back at `at`.
  std::optional<uint64_t> guests_repeated;  // Unless all were.
  SIMCLOCK_FIELDS(lost, cause, at, resumed_from, wall, SinceFormat(6, guests_repeated))
};

// How the experiment itself ended.
struct Outcome {
  Instant end;
  std::vector<std::string> failures;
  std::map<GuestId, guest::Report> reports;
  std::vector<StoredFile> files;  // That hold what the guests left.

  // Of other workers.
  void include(const Outcome& other);
  SIMCLOCK_FIELDS(end, failures, reports, SinceFormat(11, files))
};

// How far a ledger says that the run has come.
struct Standing {
  Instant shown_until;
  Instant saved_until;
  CheckpointId checkpoint;  // At kNever once there is an outcome.

  bool operator==(const Standing&) const = default;
  SIMCLOCK_FIELDS(shown_until, saved_until, checkpoint)
};

struct Ledger {
  Version version;
  // The last is this epoch's voters. While a change of voters is not known to be committed, those before it count
  // too.
  std::vector<Electorate> electorates;
  Instant shown_until;  // Results before this are final. It passes saved_until only while the run has a single host.
  Instant saved_until;
  CheckpointId checkpoint;
  std::vector<EpochLogs> logs_by_epoch;
  std::vector<Recovery> recoveries;
  std::optional<Outcome> outcome;
  std::vector<Version> ancestors;  // The ledger that each epoch went on from, oldest first.
  Hosts witnesses;                 // Voters that are cut off from a member, and so get no guests.
  // The newest ledger that was known to be committed when this one was proposed. Formats before the fourth lack it.
  std::optional<Version> last_commit;
  Standing committed;  // That ledger's.
  // While a clerk has no newer ledger, no more than this has been called saved. Every clerk can prove it.
  Instant announceable_until;
  uint64_t seal = 0;  // Unless it is whole: the hash of its past, which it then lacks. See sealed_past.h.
  uint32_t wanted_copies = 2;
  Charter charter;
  Custody custody;
  Shelf shelf;
  // By the position of an electorate of two: the run's other hosts, if those break its tie. See unmet_electorate.
  std::map<uint32_t, Electorate> absentees;

  [[nodiscard]] Electorate absentees_of(size_t position) const;
  // Makes these the last electorate. The earlier ones stay, but for any that `is_needless`.
  void add_electorate(Electorate voters, Electorate absent,
                      const std::function<bool(const Electorate& voters, const Electorate& absent)>& is_needless);
  // The files that the hosts must keep of them: volumes, and the logs that are neither merged nor freed.
  [[nodiscard]] std::vector<StoredFile> logs() const;
  // Merged or not. They are those of the epochs from `first` to `last`.
  [[nodiscard]] std::vector<StoredFile> logs_between(uint32_t first, uint32_t last) const;
  [[nodiscard]] std::vector<StoredFile> logs_on_hosts() const {
    return logs_between(shelf.freed_epoch + 1, UINT32_MAX);
  }
  [[nodiscard]] std::vector<StoredFile> logs_in(const Volume& volume) const;
  // The volume that has the log, or else the log itself.
  [[nodiscard]] const StoredFile& home_of(uint32_t epoch, const StoredFile& log) const;
  // From where the results rest on no records of that epoch or an earlier one.
  [[nodiscard]] Instant end_of_epoch(uint32_t epoch) const;
  // All that the results rest on: the logs, and the outcome's files.
  [[nodiscard]] std::vector<StoredFile> results() const { return with_final_files(logs()); }
  [[nodiscard]] std::vector<StoredFile> with_final_files(std::vector<StoredFile> logs) const;
  // Of its own epoch, in a run that goes on.
  [[nodiscard]] bool has_no_logs_yet() const {
    return !outcome && !logs_by_epoch.empty() && logs_by_epoch.back().logs.empty();
  }
  [[nodiscard]] Hosts members() const;
  // Whether that disk is no voter, and is not one of the undrained hosts either.
  [[nodiscard]] bool releases(uint64_t disk) const;
  // Of all that is shown. A host that has just returned to a lone one does not have it yet.
  [[nodiscard]] uint32_t copies() const {
    return saved_until >= shown_until && members().size() > 1
               ? std::min<size_t>(electorates.back().size(), wanted_copies)
               : 1;
  }
  [[nodiscard]] Standing standing() const { return {shown_until, saved_until, checkpoint}; }
  // Whether any one copy of it shows that its standing was committed.
  [[nodiscard]] bool proves_its_standing() const;
  // Something that is shown, or the checkpoint, rests on all that was recorded before this.
  [[nodiscard]] Instant final_until() const { return std::max(shown_until, checkpoint.at); }

  template <class Archive>
  void serialize(Archive& archive) {
    archive(version, electorates, shown_until, saved_until, checkpoint, logs_by_epoch, recoveries, outcome,
            SinceFormat(3, ancestors), SinceFormat(4, witnesses), SinceFormat(4, announceable_until),
            SinceFormat(4, last_commit), SinceFormat(4, committed), SinceFormat(6, seal),
            SinceFormat(6, wanted_copies));
    if (seal == 0) {
      archive(SinceFormat(7, charter), SinceFormat(7, custody), SinceFormat(11, shelf), SinceFormat(13, absentees));
    }
  }
};

struct History {
  Ledger ledger;
  CheckpointManifest manifest;  // Of the ledger's checkpoint.

  // All that must be kept: the checkpoint's pieces and the results.
  [[nodiscard]] std::vector<StoredFile> files() const;
  SIMCLOCK_FIELDS(ledger, manifest)
};

}  // namespace simclock::cluster
