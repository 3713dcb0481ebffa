#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "cluster/agent/runner.h"

namespace simclock::cluster {

// Directs a host's runners in one epoch, and answers for them as one. There is more than one only if the host has
// taken over the share of another.
class Foreman {
 public:
  using Runners = std::map<Share, std::unique_ptr<Runner>>;

  // Starts the shares that are this host's to restore.
  Foreman(const Assignment& assignment, FileStore& store, Copier& copier, Stocktaker& stocktaker, PeerLinks& peers,
          const Start& start);

  // For a Start that is no rehearsal's. Those of the `survivors` for which it has no use end.
  void go_on(const Start& start, Runners survivors);
  // Those that can go on in a later epoch. The others end with the foreman.
  Runners leave();

  [[nodiscard]] const Runners& runners() const { return runners_; }
  uint64_t acknowledge(const Ledger& ledger) { return log_.acknowledge(ledger); }

 private:
  void tell(Share share, decltype(Notice::body) notice);
  // Each returns the host's notice, once every share has given its own.
  std::optional<engine::Replayed> join(Share share, engine::Replayed replayed);
  std::optional<Held> join(Share share, const Held& held);
  std::optional<Checkpointed> join(Share share, Checkpointed written);
  std::optional<Done> join(Share share, Done done);
  std::optional<Heartbeat> join(Share share, Heartbeat heartbeat);

  size_t shares_;
  Shares replaying_;  // The mutex guards it.
  LogWriter log_;
  std::stop_source leaving_;
  Runner::Workplace workplace_;
  bool has_gone_on_ = false;

  std::mutex mutex_;
  std::map<Share, Held> held_;
  std::map<Share, Checkpointed> written_;
  std::map<Share, Done> done_;
  std::map<Share, Heartbeat> heartbeats_;

  Runners runners_;
};

}  // namespace simclock::cluster
