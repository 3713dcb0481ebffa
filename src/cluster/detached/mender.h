#pragma once

#include <thread>

#include "cluster/agent/agent.h"
#include "cluster/store/disk.h"

namespace simclock::cluster {

// Rereads this host's copies of what ended runs have left, and has those made again that are damaged or too few. It
// removes a copy of guests' files once enough other hosts have proved theirs. It serves runs of any build.
class Mender {
 public:
  // An agent that is restarted every day must still get to it.
  static constexpr Duration kRestAtFirst = 1h;
  static constexpr Duration kRestBetweenRounds = 24h;

  explicit Mender(Agent& agent);

 private:
  void watch(const std::stop_token& stop);
  void mend_run(const std::string& run, const std::stop_token& stop);
  SoundCopies reread(const std::filesystem::path& folder, const Ledger& ledger, const std::vector<ContentId>& sent,
                     const std::function<void()>& on_progress);

  Agent& agent_;
  std::set<std::optional<FileStamp>> sound_sent_files_;  // In this round. All the runs of a study share theirs.
  std::jthread thread_;
};

}  // namespace simclock::cluster
