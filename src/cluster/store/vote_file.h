#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cluster/protocol/vote.h"
#include "cluster/store/disk.h"

namespace simclock::cluster {

// In a checkpoint's folder.
inline constexpr const char* kManifestFile = "manifest";

// An agent's vote in one run, on disk. The manifest lies with its checkpoint, since it is large and seldom changes.
class VoteFile {
 public:
  // A vote that is missing or damaged, or whose manifest is, gives an empty one with a new disk id. Such a file is set
  // aside and never deleted. Any failure to read or write throws std::system_error, and changes nothing.
  explicit VoteFile(std::filesystem::path folder);

  [[nodiscard]] const Vote& vote() const { return vote_; }
  // Which of the run's hosts this is, once it has voted.
  [[nodiscard]] std::optional<HostId> host() const { return host_; }
  // Whether the host has had a vote in this run that does not count any more.
  [[nodiscard]] bool has_lost_one() const;
  // The newest ledger of those, of the spare copy that each save leaves, or in the logs. It has no say in an election,
  // but still tells what was saved.
  [[nodiscard]] std::optional<Ledger> lost_ledger() const;

  // Returns once the vote is on disk. A host cuts and removes logs only as its vote's ledger says. So if the new one is
  // of another history, the old vote and its logs first get second names in set-aside/, which nothing cuts or removes.
  void save(HostId host, Vote vote);
  // The same for Vote::confirmed alone, which takes one sync of a few bytes.
  void confirm(Version commit, Instant saved_until);
  // The run needs nothing of this host, until it next promises anything. Returns once that is on disk.
  void release() const;
  [[nodiscard]] bool is_released() const;
  // The same, since the run's study has given it up, so that it needs no other host either.
  void release_as_given_up() const;
  [[nodiscard]] bool is_given_up() const;

  // If the file is not as this object left it, the folder was removed or rolled back: gives up the vote for good, and
  // returns true. But if the folder no longer has that inode, another has taken its path, and that one's vote is left
  // alone.
  bool void_if_tampered(std::optional<uint64_t> folder_inode = std::nullopt);

 private:
  [[nodiscard]] std::vector<std::filesystem::path> lost_votes() const;
  void set_aside();
  void set_history_aside(const Ledger& next) const;

  std::filesystem::path folder_;
  Vote vote_;
  std::optional<HostId> host_;
  std::string on_disk_;
  std::optional<std::string> unconfirmed_;   // What a save that failed may have left instead.
  bool is_suspect_ = false;                  // There is a file, and the vote is not from it.
  std::optional<FileStamp> manifest_stamp_;  // As this object left it.
};

// Nothing if the file is damaged.
std::optional<CheckpointManifest> decode_manifest(const std::string& file);

struct Founder {
  HostId host = 0;
  std::string named_rack;
  SIMCLOCK_FIELDS(host, SinceFormat(10, named_rack))
};

// Until the first ledger names the voters, only this tells the disks that a run began on from those that joined it
// later, or were wiped. The first returns once it is on disk. Saving a vote with a ledger takes the mark away.
void mark_founder(const std::filesystem::path& folder, const Founder& founder);
std::optional<Founder> founded_as(const std::filesystem::path& folder);

}  // namespace simclock::cluster
