#include "cluster/protocol/election.h"

#include <fmt/format.h>

namespace simclock::cluster {
namespace {

constexpr const char* kBeforeLostFile = "both copies of ";
constexpr const char* kBeforeSpoiltCopy = "its copy of ";
constexpr const char* kAfterLostFile = " are gone or damaged";

}  // namespace

void Election::on_promised(HostId host, const Promised& promise) {
  votes_[host] = promise.vote;
  holdings_.claim(host, promise.inventory);
}

void Election::forget(HostId host) {
  votes_.erase(host);
  holdings_.forget(host);
}

std::optional<std::string> Election::obstacle(const History& history,
                                              const std::function<bool(const StoredFile&)>& folder_holds) const {
  if (auto reason = lacking_quorum(history.ledger, votes_)) {
    return reason;
  }
  if (is_behind(history.ledger, votes_)) {
    return describe_lost_file(kLastLedger);
  }
  for (const StoredFile& file : holdings_.unclaimed(history.files())) {
    if (!file.name.starts_with(kLogsFolder) || !folder_holds(file)) {
      return describe_lost_file(file.name);
    }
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
    const std::map<HostId, HostId> seated = seat_voters(electorate, voters);
    std::vector<std::string> absent;
    for (const HostId host : hosts_of(electorate)) {
      if (!seated.contains(host)) {
        const bool is_unknown =
            voters.contains(host) && std::ranges::all_of(ledger.electorates, [&](const Electorate& each) {
              return seat_voters(each, {*voters.find(host)}).empty();
            });
        absent.push_back(host_name(host) + (is_unknown ? " (which lost its data)" : ""));
      }
    }
    return fmt::format("no majority of the run's {} hosts without {}", electorate.size(), fmt::join(absent, ", "));
  }
  return std::nullopt;
}

std::string describe_spoilt_copy(const std::string& name) {
  return fmt::format("{}{} is gone or damaged", kBeforeSpoiltCopy, name);
}

bool tells_of_spoilt_log(const std::string& cause) {
  return cause.starts_with(std::string(kBeforeSpoiltCopy) + kLogsFolder);
}

std::string describe_lost_file(const std::string& name) { return kBeforeLostFile + name + kAfterLostFile; }

bool tells_of_lost_log(const std::string& reason) {
  return reason.starts_with(std::string(kBeforeLostFile) + kLogsFolder);
}

}  // namespace simclock::cluster
