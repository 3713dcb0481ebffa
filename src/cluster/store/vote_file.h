#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "cluster/protocol/vote.h"

namespace simclock::cluster {

// An agent's vote in one run, on disk. The manifest lies with its checkpoint, since it is large and seldom changes.
class VoteFile {
 public:
  // A vote that is missing or damaged gives an empty one with a new disk id.
  explicit VoteFile(std::filesystem::path folder);

  [[nodiscard]] const Vote& vote() const { return vote_; }
  // Which of the run's hosts this is, once it has voted.
  [[nodiscard]] std::optional<HostId> host() const { return host_; }

  // Returns once the vote is on disk. Throws std::system_error.
  void save(HostId host, Vote vote);

  // If the file is not as this object left it, the folder was removed or rolled back: gives up the vote for good, and
  // returns true.
  bool void_if_tampered();

 private:
  std::filesystem::path folder_;
  Vote vote_;
  std::optional<HostId> host_;
  std::string on_disk_;
};

}  // namespace simclock::cluster
