#include "cluster/detached/custody_change.h"

#include <mutex>

#include "base/parallel.h"
#include "cluster/protocol/lineage.h"
#include "cluster/transport/wire.h"

namespace simclock::cluster {
namespace {

// The votes of those who answer.
std::map<HostId, Vote> put_to_vote(const Ballot& ballot, const Hosts& voters, const AddressBook& hosts,
                                   const Canvass& found, const std::stop_token& stop) {
  std::map<HostId, Vote> votes;
  std::mutex mutex;
  in_parallel(voters.size(), kCallsAtOnce, [&](size_t item, size_t) {
    const HostId host = *std::next(voters.begin(), item);
    try {
      Vote vote = hear<Vote>(*hosts.call(found.position_of_voter(host), ballot, stop), {hosts.host_timeout, stop});
      const std::scoped_lock lock(mutex);
      votes[host] = std::move(vote);
    } catch (const NetworkError&) {
      return;  // The others may do.
    }
  });
  return votes;
}

// Any other host's own ledger may be the way to records that this one lacks.
Hosts audience_of(const Ledger& ledger, const std::map<HostId, Vote>& votes) {
  Hosts audience = electors_among(ledger, voters_of(votes));
  std::erase_if(audience, [&](HostId voter) { return saved_apart_from(ledger, votes.at(voter)).has_value(); });
  return audience;
}

}  // namespace

CustodyChange::Result CustodyChange::commit(const AddressBook& hosts, const Canvass& found,
                                            const std::stop_token& stop) const {
  const auto may_decide = [this](const Ledger& ledger, const std::map<HostId, Vote>& votes) {
    const bool is_own = ledger.version.epoch.coordinator == coordinator;
    return !ledger.electorates.empty() && !is_behind(ledger, votes) &&
           !lacking_quorum(ledger, votes, is_own ? Candidate::kIncumbent : Candidate::kNewcomer);
  };
  if (!may_decide(found.ledger(), found.votes())) {
    return Result::kNoQuorum;
  }
  Hosts asked = hosts_of(voters_of(found.votes()));
  std::erase_if(asked, [&](HostId host) { return found.ledger().releases(found.votes().at(host).disk); });
  Epoch epoch{0, coordinator};
  std::map<HostId, Vote> promises = found.votes();
  const auto refuses = [&](const auto& each) { return each.second.promised != epoch; };
  // A canvass that has waited for silent hosts is seconds old.
  for (int bids = 0; bids == 0 || (bids == 1 && outbids && std::ranges::any_of(promises, refuses)); ++bids) {
    for (const auto& [host, vote] : promises) {
      epoch.number = std::max(epoch.number, vote.promised.number + 1);
    }
    if (!decide(newest_history(promises).value_or(History{}).ledger)) {
      return Result::kDeclined;
    }
    promises = put_to_vote({epoch, std::nullopt, gives_way}, asked, hosts, found, stop);
  }
  std::erase_if(promises, refuses);
  History history = newest_history(promises).value_or(History{});
  Ledger& ledger = history.ledger;
  if (!may_decide(ledger, promises)) {
    return Result::kNoQuorum;
  }
  std::optional<Custody> custody = decide(ledger);
  if (!custody) {
    return Result::kDeclined;
  }
  ledger.custody = std::move(*custody);
  ledger.custody.since = epoch.number;
  ledger.ancestors.push_back(std::exchange(ledger.version, {epoch, 1}));
  auto accepted = put_to_vote({epoch, history, gives_way}, audience_of(ledger, promises), hosts, found, stop);
  std::erase_if(accepted, [&](const auto& each) { return each.second.version() != ledger.version; });
  return lacking_quorum(ledger, accepted, Candidate::kIncumbent) ? Result::kNoQuorum : Result::kCommitted;
}

CustodyChange end_of_term(uint64_t term, Bulletin last_word, uint32_t coordinator) {
  return {coordinator,
          [term, last_word = std::move(last_word)](const Ledger& ledger) -> std::optional<Custody> {
            const Custody& custody = ledger.custody;
            if (custody.term != term || custody.holder == Custody::Holder::kCommand) {
              return std::nullopt;
            }
            // An end that too few hosts have heard of is committed as it is.
            return custody.is_with_hosts() ? custody.ended_with(last_word) : custody;
          },
          true};
}

}  // namespace simclock::cluster
