#include "cluster/protocol/committer.h"

#include <algorithm>
#include <utility>

#include "cluster/protocol/lineage.h"

namespace simclock::cluster {

void Committer::propose(History history, WallTime now) {
  const bool manifest_is_news = sequence_ == 0 || history.manifest.id != proposal_.manifest.id;
  if (sequence_ > 0 && !busy_) {
    history.ledger.last_commit = proposal_.ledger.version;
    history.ledger.committed = proposal_.ledger.standing();
    history.ledger.announceable_until = proven_part_of(proposal_.ledger).saved_until;
  } else if (!history.ledger.last_commit) {
    history.ledger.last_commit = Version{};
  }
  if (history.ledger.electorates.back().size() == 1) {
    history.ledger.announceable_until = history.ledger.saved_until;
  }
  proposal_ = std::move(history);
  proposal_.ledger.version = {team_.epoch, ++sequence_};
  proposed_at_ = now;
  busy_ = true;
  accepted_by_.clear();
  audience_.clear();
  for (const Electorate& electorate : proposal_.ledger.electorates) {
    for (const auto& [host, disk] : electorate) {
      if (team_.voters.contains(host)) {
        audience_.insert(host);
      }
    }
    for (const auto& [seat, voter] : seat_voters(electorate, team_.voters)) {
      audience_.insert(voter);
    }
  }
  if (!is_withheld_) {
    team_.send(audience_,
               Commit{proposal_.ledger, manifest_is_news ? std::optional(proposal_.manifest) : std::nullopt});
  }
}

void Committer::release(WallTime now) {
  if (std::exchange(is_withheld_, false)) {
    proposed_at_ = now;
    team_.send(audience_, Commit{proposal_.ledger, proposal_.manifest});
  }
}

Hosts Committer::awaited() const {
  Hosts hosts = busy_ && !is_withheld_ ? audience_ : Hosts{};
  std::erase_if(hosts, [this](HostId host) { return accepted_by_.contains(host); });
  return hosts;
}

bool Committer::on_accepted(HostId host, const Accepted& answer, WallTime now) {
  if (!busy_ || answer.sequence != sequence_ || !involves(host)) {
    return false;
  }
  accepted_by_.emplace(host, team_.voters.at(host));
  busy_ = !std::ranges::includes(accepted_by_, proposal_.ledger.electorates.back()) ||
          !has_quorum(proposal_.ledger.electorates, accepted_by_);
  const Ledger& ledger = proposal_.ledger;
  if (busy_) {
    return false;
  }
  // A run may end at an instant that is saved already.
  const bool first_proves_end = ledger.outcome && ledger.electorates.back().size() > 1 &&
                                ledger.proves_its_standing() && !std::exchange(is_end_proven_, true);
  if (!ledger.proves_its_standing() || ledger.announceable_until < ledger.saved_until || first_proves_end) {
    propose(proposal_, now);
  } else {
    reported_saved_until_ = proposal_.ledger.saved_until;
  }
  return !busy_;
}

}  // namespace simclock::cluster
