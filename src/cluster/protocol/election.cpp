#include "cluster/protocol/election.h"

#include <fmt/format.h>

#include "base/cause.h"
#include "base/disk_reserve.h"

#include "cluster/protocol/lineage.h"

namespace simclock::cluster {

Obstacle Obstacle::of_lost_file(const std::string& name) {
  return {name.starts_with(kLogsFolder) ? Kind::kLostLog
          : is_final_file(name)         ? Kind::kLostFinalFile
                                        : Kind::kLostPiece,
          describe_lost_file(name)};
}

void Election::on_promised(HostId host, const Promised& promise) {
  votes_[host] = promise.vote;
  holdings_.claim(host, promise.inventory);
}

void Election::forget(HostId host) {
  votes_.erase(host);
  holdings_.forget(host);
}

std::optional<Obstacle> Election::obstacle(const History& history,
                                           const std::function<bool(const StoredFile&)>& folder_holds) const {
  if (auto reason = lacking_quorum(history.ledger, votes_, candidate_)) {
    return Obstacle{Obstacle::Kind::kNoMajority, std::move(*reason)};
  }
  if (is_behind(history.ledger, votes_)) {
    return Obstacle{Obstacle::Kind::kLostLedger, describe_lost_file(kLastLedger)};
  }
  for (const StoredFile& file : holdings_.unclaimed(history.files())) {
    if (!file.name.starts_with(kLogsFolder) || !folder_holds(file)) {
      return Obstacle::of_lost_file(file.name);
    }
  }
  return std::nullopt;
}

std::optional<std::string> lacking_quorum(const Ledger& ledger, const std::map<HostId, Vote>& votes,
                                          Candidate candidate) {
  if (votes.empty()) {
    return "no majority: no host is left";
  }
  const Electorate voters = voters_of(votes);
  std::vector<Electorate> electorates = ledger.electorates;
  std::optional<Electorate> unmet = unmet_electorate(ledger, voters);
  if (Electorate all = undrained_hosts(ledger.charter); candidate == Candidate::kNewcomer && !all.empty()) {
    unmet = unmet || has_quorum({all}, voters) ? unmet : all;
    electorates.push_back(std::move(all));
  }
  if (!unmet) {
    return std::nullopt;
  }
  electorates.push_back(*unmet);
  const std::map<HostId, HostId> seated = seat_voters(*unmet, voters);
  std::vector<std::string> absent;
  for (const HostId host : hosts_of(*unmet)) {
    if (!seated.contains(host)) {
      const bool is_unknown = voters.contains(host) && std::ranges::all_of(electorates, [&](const Electorate& each) {
                                return seat_voters(each, {*voters.find(host)}).empty();
                              });
      absent.push_back(host_name(host) + (is_unknown ? " (which lost its data)" : ""));
    }
  }
  return fmt::format("no majority of the run's {} hosts without {}", unmet->size(), fmt::join(absent, ", "));
}

bool rests_on_one_of_two(const Ledger& ledger, const std::map<HostId, Vote>& votes) {
  const Electorate all = undrained_hosts(ledger.charter);
  const Electorate voters = voters_of(votes);
  // One that had left would have been taken back if the run had gone on, and would then have a later ledger.
  const auto is_back = [&](const ListedHost& host) {
    return host.may_return() && host.disk &&
           std::ranges::count(voters, *host.disk, &Electorate::value_type::second) > 0;
  };
  return all.size() == 2 && seat_voters(all, voters).size() == 1 && !lacking_quorum(ledger, votes) &&
         std::ranges::none_of(ledger.charter.hosts, is_back);
}

std::string describe_spoilt_copy(const std::string& name) {
  return fmt::format("its copy of {} is gone or damaged", name);
}

void throw_spoilt_copy(const std::string& name) {
  if (name.starts_with(kLogsFolder)) {
    throw SpoiltLog(describe_spoilt_copy(name));
  }
  throw std::runtime_error(describe_spoilt_copy(name));
}

std::string describe_lost_file(const std::string& name) {
  return fmt::format("both copies of {} are out of reach, gone or damaged", name);
}

Trouble trouble_with_disk(const std::exception& error) {
  return {dynamic_cast<const SpoiltLog*>(&error) != nullptr ? Trouble::Kind::kSpoiltLog
          : is_lack_of_room(error)                          ? Trouble::Kind::kFullDisk
                                                            : Trouble::Kind::kDisk,
          cause_in(error)};
}

}  // namespace simclock::cluster
