#pragma once

#include <map>
#include <optional>

#include "cluster/agent/core_claim.h"
#include "cluster/agent/core_keeper.h"
#include "cluster/agent/idle_cores.h"
#include "cluster/protocol/messages.h"

namespace simclock::cluster {

// The cores of one epoch's workers: it claims them, and shows the real machine to their CoreKeeper.
class WorkerCores final : private CoreKeeper::Machine {
 public:
  // Workers that are replayed take no cores unless there are enough for all. They then run on any, and those of the
  // workers that wait for them are idle.
  WorkerCores(size_t wanted, bool are_replayed);

  [[nodiscard]] const std::vector<int>& cpus() const { return held_; }

  // The scheduler must have been made with cpus(), and outlive all later calls.
  void keep(engine::CoreScheduler scheduler, const engine::HostJob& job);
  // Call it every few milliseconds.
  void glance(WallTime now);
  // For workers that will be idle meanwhile. Another may have taken some by the time that they are wanted back.
  void lend(bool lent);
  // Nothing until that is known, and never if another agent has claimed the workers' cores.
  [[nodiscard]] std::optional<CoreCount> count() const;

 private:
  CoreKeeper::Waits waits_of(int thread) override;
  std::optional<int> claim(bool must_be_idle) override;
  void give_up(int core) override;
  void survey(Duration good_for);

  size_t wanted_;
  CoreClaim claim_;
  std::vector<int> held_;
  bool is_lent_ = false;
  std::optional<CoreKeeper> keeper_;
  WallTime glanced_at_ = WallClock::now();
  std::map<int, FileDescriptor> statistics_;  // By thread.
  IdleCores idle_;
  size_t surveys_ = 0;
  std::vector<int> unclaimed_;  // At the last survey.
};

}  // namespace simclock::cluster
