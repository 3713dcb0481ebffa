#include "cluster/store/vote_file.h"

#include <fcntl.h>
#include <fmt/format.h>

#include "base/disk_wait.h"
#include "base/file_descriptor.h"
#include "base/serialize.h"
#include "cluster/protocol/inherited_versions.h"
#include "cluster/protocol/lineage.h"
#include "cluster/store/disk.h"
#include "cluster/store/earlier_charter.h"
#include "cluster/store/logged_ledger.h"
#include "cluster/store/sealed.h"
#include "cluster/store/sent_store.h"
#include "cluster/store/setup.h"
#include "cluster/transport/key.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kVoteFile = "vote";
constexpr const char* kSpareFile = "ledger";
constexpr const char* kConfirmedFile = "confirmed";
constexpr const char* kFounderFile = "founder";
constexpr const char* kReleasedFile = "released";
constexpr const char* kSetAsideFolder = "set-aside";
constexpr const char* kSetAsidePrefix = "vote-set-aside-";
constexpr std::string_view kGivenUp = "given up\n";
constexpr std::string_view kVoteKind = "SCVOTE\n\n";
constexpr std::string_view kConfirmedKind = "SCCONFM\n";
constexpr std::string_view kFounderKind = "SCFOUND\n";
constexpr std::string_view kManifestKind = "SCMANIF\n";

struct StoredVote {
  HostId host = 0;
  uint64_t disk = 0;
  Epoch promised;
  std::optional<Ledger> ledger;
  SIMCLOCK_FIELDS(host, disk, promised, ledger)
};

struct Confirmed {
  Version commit;
  Instant saved_until;
  SIMCLOCK_FIELDS(commit, SinceFormat(7, saved_until))
};

std::optional<StoredVote> decode_vote(const std::string& file) {
  const auto opened = unseal(kVoteKind, file);
  return opened ? std::optional(decode_stored<StoredVote>(std::string(opened->payload), opened->format)) : std::nullopt;
}

// The start and the end of a run have no pieces. The start has a manifest only to keep inherited versions in.
bool has_manifest(const CheckpointId& checkpoint) { return kStart < checkpoint.at && checkpoint.at < kNever; }

fs::path manifest_path(const fs::path& folder, const CheckpointId& checkpoint) {
  return folder / checkpoint.folder() / kManifestFile;
}

std::optional<CheckpointManifest> load_manifest(const fs::path& folder, const CheckpointId& checkpoint) {
  const fs::path path = manifest_path(folder, checkpoint);
  if (!has_manifest(checkpoint) && !stamp_of(path)) {
    return CheckpointManifest{.id = checkpoint};
  }
  return decode_manifest(read_if_there(path));
}

void save_manifest(const fs::path& folder, const CheckpointManifest& manifest) {
  fs::create_directory(folder / kCheckpointsFolder);
  fs::create_directory(folder / manifest.id.folder());
  write_file_durably(manifest_path(folder, manifest.id), as_view(seal(kManifestKind, encode(manifest))));
  sync_path(folder / kCheckpointsFolder);
}

}  // namespace

VoteFile::VoteFile(fs::path folder)
    : folder_(std::move(folder)), vote_{.disk = random_id()}, on_disk_(read_if_there(folder_ / kVoteFile)) {
  const std::string confirmed = read_if_there(folder_ / kConfirmedFile);
  if (const auto opened = unseal(kConfirmedKind, confirmed)) {
    const auto last = decode_stored<Confirmed>(std::string(opened->payload), opened->format);
    vote_.confirmed = last.commit;
    vote_.confirmed_until = last.saved_until;
  }
  const auto stored = decode_vote(on_disk_);
  if (!stored) {
    is_suspect_ = stamp_of(folder_ / kVoteFile).has_value();
    return;
  }
  host_ = stored->host;
  vote_.promised = stored->promised;
  if (!stored->ledger) {
    vote_.disk = stored->disk;
  } else if (const auto manifest = load_manifest(folder_, stored->ledger->checkpoint)) {
    vote_.disk = stored->disk;
    vote_.accepted = History{*stored->ledger, *manifest};
    manifest_stamp_ = stamp_of(manifest_path(folder_, manifest->id));
    add_earlier_charter(vote_.accepted->ledger, folder_);
  } else {
    is_suspect_ = true;
  }
}

std::vector<fs::path> VoteFile::lost_votes() const {
  std::vector<fs::path> files = list_folder(folder_);
  // A founder has accepted nothing yet, so its spare is from a save that was cut short.
  const bool has_lost_ledger = !vote_.accepted && !founded_as(folder_);
  std::erase_if(files, [&](const fs::path& file) {
    const std::string name = file.filename();
    return !name.starts_with(kSetAsidePrefix) && !(is_suspect_ && name == kVoteFile) &&
           !(has_lost_ledger && name == kSpareFile);
  });
  return files;
}

// A host votes before it records anything. A founder's logs are only lent by a saved state.
bool VoteFile::has_lost_one() const {
  return !lost_votes().empty() ||
         (on_disk_.empty() && !founded_as(folder_) && !list_folder(folder_ / kLogsFolder).empty());
}

std::optional<Ledger> VoteFile::lost_ledger() const {
  std::optional<Ledger> newest = has_lost_one() ? newest_logged_ledger(folder_) : std::nullopt;
  for (const fs::path& file : lost_votes()) {
    if (auto stored = decode_vote(read_if_there(file));
        stored && stored->ledger && (!newest || stored->ledger->version > newest->version)) {
      newest = std::move(stored->ledger);
    }
  }
  if (newest) {
    add_earlier_charter(*newest, folder_);
  }
  return newest;
}

void VoteFile::set_aside() {
  const DiskWait waiting(folder_);
  if (fs::exists(folder_ / kVoteFile)) {
    fs::rename(folder_ / kVoteFile, folder_ / fmt::format("{}{:016x}", kSetAsidePrefix, random_id()));
  }
  on_disk_.clear();
  is_suspect_ = false;
}

// The folder is laid out as a run's is, so that `collect` can read it.
void VoteFile::set_history_aside(const Ledger& next) const {
  const DiskWait waiting(folder_);
  const fs::path aside = fs::path(kSetAsideFolder) / std::max(vote_.version(), vote_.confirmed).epoch.name();
  std::vector<fs::path> names{kSetupFile, kVoteFile};
  for (const fs::path& log : list_folder(folder_ / kLogsFolder)) {
    if (log.extension() == ".log" && !log.filename().string().starts_with(next.version.epoch.name())) {
      names.push_back(kLogsFolder / log.filename());
    }
  }
  for (const fs::path& sent : list_folder(folder_ / kSentFolder)) {
    names.push_back(kSentFolder / sent.filename());
  }
  std::set<fs::path> folders{aside / kSentFolder};
  for (const fs::path& epoch : list_folder(folder_ / kFilesFolder)) {
    for (const fs::path& file : list_folder(epoch)) {
      make_folders_for(folder_, aside / names.emplace_back(file.lexically_relative(folder_)));
      folders.insert({aside / kFilesFolder, aside / names.back().parent_path()});
    }
  }
  make_folders_for(folder_, aside / log_name({}, 0));
  fs::create_directory(folder_ / aside / kSentFolder);
  for (const fs::path& name : names) {
    if (const fs::path kept = folder_ / aside / name; stamp_of(folder_ / name)) {
      // A try that was cut short may have left part of a copy.
      fs::remove(kept);
      share_file(folder_ / name, kept);
      sync_or_forget(kept);
    }
  }
  std::ranges::for_each(folders, [this](const fs::path& folder) { sync_path(folder_ / folder); });
  for (fs::path folder = aside / kLogsFolder; !folder.empty(); folder = folder.parent_path()) {
    sync_path(folder_ / folder);
  }
  sync_path(folder_);
  fs::remove(folder_ / kConfirmedFile);
  sync_path(folder_);
}

void VoteFile::release() const { write_file_durably(folder_ / kReleasedFile, {}); }

bool VoteFile::is_released() const { return stamp_of(folder_ / kReleasedFile).has_value(); }

void VoteFile::release_as_given_up() const { write_file_durably(folder_ / kReleasedFile, as_view(kGivenUp)); }

bool VoteFile::is_given_up() const { return is_released() && read_if_there(folder_ / kReleasedFile) == kGivenUp; }

void VoteFile::save(HostId host, Vote vote) {
  if (vote.version().epoch != vote_.version().epoch && is_of_other_history(vote_, vote.ledger())) {
    set_history_aside(vote.ledger());
    vote.confirmed = {};
    vote.confirmed_until = kStart;
  }
  if (const DiskWait waiting(folder_); is_released()) {
    fs::remove(folder_ / kReleasedFile);
    sync_path(folder_);
  }
  StoredVote stored{host, vote.disk, vote.promised};
  std::optional<FileStamp> manifest_stamp;
  if (vote.accepted) {
    stored.ledger = vote.accepted->ledger;
    const CheckpointManifest& manifest = vote.accepted->manifest;
    const fs::path path = manifest_path(folder_, manifest.id);
    // Without it the vote would not outlive the agent. Rot changes no stamp, so each promise reads it again.
    if ((has_manifest(manifest.id) || (manifest.id.at == kStart && has_inherited_versions(manifest))) &&
        (!vote_.accepted || vote_.accepted->manifest.id != manifest.id || stamp_of(path) != manifest_stamp_ ||
         (vote.promised != vote_.promised && !load_manifest(folder_, manifest.id)))) {
      save_manifest(folder_, manifest);
    }
    manifest_stamp = stamp_of(path);
  }
  if (is_suspect_) {
    set_aside();
  }
  std::string file = seal(kVoteKind, encode(stored));
  if (stored.ledger) {
    // Only a host with guests has a log to keep ledgers in. No promise rests on this, so it is not synced.
    const DiskWait waiting(folder_);
    replace_file(folder_ / kSpareFile, as_view(file));
  }
  unconfirmed_ = file;
  write_file_durably(folder_ / kVoteFile, as_view(file));
  unconfirmed_.reset();
  manifest_stamp_ = manifest_stamp;
  on_disk_ = std::move(file);
  vote_ = std::move(vote);
  host_ = host;
  // If this vote is lost, the disk must not pass for one that has accepted nothing.
  if (const DiskWait waiting(folder_); stored.ledger && fs::remove(folder_ / kFounderFile)) {
    sync_path(folder_);
  }
}

void VoteFile::confirm(Version commit, Instant saved_until) {
  if (commit <= vote_.confirmed && saved_until <= vote_.confirmed_until) {
    return;
  }
  // Both are of the vote's history, in which a lone host's later commit may call less saved.
  commit = std::max(commit, vote_.confirmed);
  saved_until = std::max(saved_until, vote_.confirmed_until);
  const fs::path path = folder_ / kConfirmedFile;
  const std::string contents = seal(kConfirmedKind, encode(Confirmed{commit, saved_until}));
  const DiskWait waiting(path);
  if (const auto stamp = stamp_of(path); stamp && stamp->names == 1 && stamp->size == contents.size()) {
    FileDescriptor::open(path, O_WRONLY).write_all(as_view(contents));
    sync_or_forget(path);
  } else {
    write_file_durably(path, as_view(contents));
  }
  vote_.confirmed = commit;
  vote_.confirmed_until = saved_until;
}

bool VoteFile::void_if_tampered(std::optional<uint64_t> folder_inode) {
  const std::string found = read_if_there(folder_ / kVoteFile);
  if (folder_inode && inode_of(folder_) != folder_inode) {
    return true;
  }
  if (found == unconfirmed_) {
    // A save failed after its rename, as when the folder could not be opened to sync it. That is a crash's outcome too.
    sync_path(folder_);
    *this = VoteFile(folder_);
  }
  if (found == on_disk_) {
    return false;
  }
  set_aside();
  vote_.disk = random_id();
  vote_.accepted.reset();
  return true;
}

std::optional<CheckpointManifest> decode_manifest(const std::string& file) {
  const auto opened = unseal(kManifestKind, file);
  return opened ? std::optional(decode_stored<CheckpointManifest>(std::string(opened->payload), opened->format))
                : std::nullopt;
}

void mark_founder(const fs::path& folder, const Founder& founder) {
  write_file_durably(folder / kFounderFile, as_view(seal(kFounderKind, encode(founder))));
}

std::optional<Founder> founded_as(const fs::path& folder) {
  const std::string file = read_if_there(folder / kFounderFile);
  const auto opened = unseal(kFounderKind, file);
  return opened ? std::optional(decode_stored<Founder>(std::string(opened->payload), opened->format)) : std::nullopt;
}

}  // namespace simclock::cluster
