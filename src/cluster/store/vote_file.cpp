#include "cluster/store/vote_file.h"

#include "base/file_descriptor.h"
#include "base/serialize.h"
#include "cluster/store/disk.h"
#include "cluster/store/sealed.h"
#include "cluster/transport/key.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr const char* kVoteFile = "vote";
constexpr std::string_view kVoteKind = "SCVOTE\n\n";
constexpr std::string_view kManifestKind = "SCMANIF\n";

struct StoredVote {
  HostId host = 0;
  uint64_t disk = 0;
  Epoch promised;
  std::optional<Ledger> ledger;
  SIMCLOCK_FIELDS(host, disk, promised, ledger)
};

// The start and the end of a run have no pieces.
bool has_manifest(const CheckpointId& checkpoint) { return kStart < checkpoint.at && checkpoint.at < kNever; }

fs::path manifest_path(const fs::path& folder, const CheckpointId& checkpoint) {
  return folder / checkpoint.folder() / "manifest";
}

std::optional<CheckpointManifest> load_manifest(const fs::path& folder, const CheckpointId& checkpoint) {
  if (!has_manifest(checkpoint)) {
    return CheckpointManifest{.id = checkpoint};
  }
  const std::string file = read_if_there(manifest_path(folder, checkpoint));
  const auto opened = unseal(kManifestKind, file);
  return opened ? std::optional(decode_stored<CheckpointManifest>(std::string(opened->payload), opened->format))
                : std::nullopt;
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
  const auto opened = unseal(kVoteKind, on_disk_);
  if (!opened) {
    return;
  }
  const auto stored = decode_stored<StoredVote>(std::string(opened->payload), opened->format);
  host_ = stored.host;
  vote_.promised = stored.promised;
  if (!stored.ledger) {
    vote_.disk = stored.disk;
  } else if (const auto manifest = load_manifest(folder_, stored.ledger->checkpoint)) {
    vote_.disk = stored.disk;
    vote_.accepted = History{*stored.ledger, *manifest};
  }
}

void VoteFile::save(HostId host, Vote vote) {
  StoredVote stored{host, vote.disk, vote.promised};
  if (vote.accepted) {
    stored.ledger = vote.accepted->ledger;
    const CheckpointManifest& manifest = vote.accepted->manifest;
    if (has_manifest(manifest.id) && (!vote_.accepted || vote_.accepted->manifest.id != manifest.id)) {
      save_manifest(folder_, manifest);
    }
  }
  std::string file = seal(kVoteKind, encode(stored));
  write_file_durably(folder_ / kVoteFile, as_view(file));
  on_disk_ = std::move(file);
  vote_ = std::move(vote);
  host_ = host;
}

bool VoteFile::void_if_tampered() {
  if (read_if_there(folder_ / kVoteFile) == on_disk_) {
    return false;
  }
  std::error_code ignored;
  fs::remove(folder_ / kVoteFile, ignored);
  on_disk_ = read_if_there(folder_ / kVoteFile);
  vote_ = {.disk = random_id(), .promised = vote_.promised};
  return true;
}

}  // namespace simclock::cluster
