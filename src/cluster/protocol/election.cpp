#include "cluster/protocol/election.h"

#include <fmt/format.h>

namespace simclock::cluster {

void Election::on_promised(HostId host, const Promised& promise) {
  votes_[host] = promise.vote;
  holdings_.claim(host, promise.inventory);
}

void Election::forget(HostId host) {
  votes_.erase(host);
  holdings_.forget(host);
}

std::optional<std::string> Election::obstacle(const History& history) const {
  if (auto reason = lacking_quorum(history.ledger, votes_)) {
    return reason;
  }
  if (const auto file = holdings_.first_unclaimed(history)) {
    return describe_lost_file(*file);
  }
  return std::nullopt;
}

std::optional<std::string> lacking_quorum(const Ledger& ledger, const std::map<HostId, Vote>& votes) {
  if (votes.empty()) {
    return "no majority: no host is left";
  }
  const Electorate voters = voters_of(votes);
  for (const Electorate& electorate : ledger.electorates) {
    if (has_quorum({electorate}, voters)) {
      continue;
    }
    std::vector<std::string> absent;
    for (const auto& seat : electorate) {
      if (!fills_seat(voters, seat)) {
        absent.push_back(host_name(seat.first) + (voters.contains(seat.first) ? " (which lost its data)" : ""));
      }
    }
    return fmt::format("no majority of the run's {} hosts without {}", electorate.size(), fmt::join(absent, ", "));
  }
  return std::nullopt;
}

std::string describe_spoilt_copy(const std::string& name) {
  return fmt::format("its copy of {} is gone or damaged", name);
}

std::string describe_lost_file(const std::string& name) {
  return fmt::format("both copies of {} are gone or damaged", name);
}

}  // namespace simclock::cluster
