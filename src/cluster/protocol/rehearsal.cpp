#include "cluster/protocol/rehearsal.h"

namespace simclock::cluster {

Rehearsal::Rehearsal(Team team, Epoch present, Hosts suspects, CheckpointManifest manifest, Start start)
    : team_(std::move(team)),
      present_(present),
      suspects_(std::move(suspects)),
      manifest_(std::move(manifest)),
      start_(std::move(start)),
      unlisted_(team_.members) {
  for (const engine::Plan restored = deployment().restored(); const engine::WorkerSummary& worker : restored.workers) {
    team_.runners.insert(worker.host);
  }
  // The epoch will number its own from 1, in the same epoch.
  team_.last_shipment = uint64_t{1} << 62;
  tell(Rehearse{team_.epoch, replays()});
}

void Rehearsal::tell(const Rehearse& order) const {
  for (const HostId host : team_.members) {
    team_.io.send(host, {present_, order});
  }
}

void Rehearsal::on_notice(HostId host, const Notice& notice) {
  if (const auto* listed = std::get_if<Listed>(&notice.body)) {
    holdings_.claim(host, listed->inventory);
    if (unlisted_.erase(host) > 0 && unlisted_.empty() && !spoilt_) {
      restore_.send(team_, Obtain::Purpose::kRestore, holdings_.to_restore(team_, manifest_, deployment().restored()));
    }
  } else if (const auto* obtained = std::get_if<Obtained>(&notice.body)) {
    spoilt_ |= restore_.take(host, *obtained) && (obtained->missing || !obtained->fits);
  } else if (std::holds_alternative<Trouble>(notice.body)) {
    spoilt_ = true;
  } else if (std::holds_alternative<Logged>(notice.body) || std::holds_alternative<Done>(notice.body) ||
             std::holds_alternative<engine::Replayed>(notice.body)) {
    reports_.emplace_back(host, notice);
  }
  if (restore_.done() && !spoilt_ && !std::exchange(started_, true)) {
    team_.send(team_.runners, start_);
  }
}

bool Rehearsal::was_right(const Team& elected, const History& history,
                          const std::optional<Survivors>& survivors) const {
  return !spoilt_ && elected.members == team_.members && history.manifest.id == manifest_.id &&
         !history.ledger.outcome && (!start_.replay || (survivors && survivors->still_suit(*start_.replay, elected)));
}

}  // namespace simclock::cluster
