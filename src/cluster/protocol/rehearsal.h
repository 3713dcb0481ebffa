#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "cluster/protocol/deployment.h"
#include "cluster/protocol/holdings.h"

namespace simclock::cluster {

// The work of a recovery, begun while the silent hosts may yet answer. Beside their waiting workers, the others restore
// those that would be lost, or else all, and repeat what followed the checkpoint. Nobody has promised its epoch, so
// nothing of it counts unless an election then comes out just as it assumed.
class Rehearsal {
 public:
  // `team` is of the next epoch, and `start` is what it would be sent. Its hosts are now in the `present` one.
  Rehearsal(Team team, Epoch present, Hosts suspects, CheckpointManifest manifest, Start start);

  // Of its own epoch.
  void on_notice(HostId host, const Notice& notice);
  void call_off() const { tell(Rehearse{}); }
  void spoil() { spoilt_ = true; }

  [[nodiscard]] const Team& team() const { return team_; }
  [[nodiscard]] const Hosts& suspects() const { return suspects_; }
  [[nodiscard]] Deployment deployment() const { return {start_.plan, start_.replay}; }
  [[nodiscard]] bool replays() const { return start_.replay.has_value(); }
  [[nodiscard]] CheckpointId checkpoint() const { return manifest_.id; }
  [[nodiscard]] bool is_spoilt() const { return spoilt_; }
  [[nodiscard]] bool was_right(const Team& elected, const History& history,
                               const std::optional<Survivors>& survivors) const;
  // What its workers have reported, for the epoch that takes them over.
  [[nodiscard]] const std::vector<std::pair<HostId, Notice>>& reports() const { return reports_; }

 private:
  void tell(const Rehearse& order) const;

  Team team_;
  Epoch present_;
  Hosts suspects_;
  CheckpointManifest manifest_;
  Start start_;
  Hosts unlisted_;
  Holdings holdings_;
  Delivery restore_;
  bool started_ = false;
  bool spoilt_ = false;
  std::vector<std::pair<HostId, Notice>> reports_;
};

}  // namespace simclock::cluster
