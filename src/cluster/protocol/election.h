#pragma once

#include <map>
#include <optional>

#include <functional>
#include "cluster/protocol/holdings.h"

namespace simclock::cluster {

// The promises given for one new epoch, and what they allow.
class Election {
 public:
  void on_promised(HostId host, const Promised& promise);
  void forget(HostId host);

  [[nodiscard]] const std::map<HostId, Vote>& votes() const { return votes_; }
  [[nodiscard]] const Holdings& holdings() const { return holdings_; }

  // Why the run cannot go on from `history` with those who have promised, if it cannot.
  [[nodiscard]] std::optional<std::string> obstacle(const History& history,
                                                    const std::function<bool(const StoredFile&)>& folder_holds) const;

 private:
  std::map<HostId, Vote> votes_;
  Holdings holdings_;
};

// Why `votes` may not decide anything after `ledger`, if they may not.
std::optional<std::string> lacking_quorum(const Ledger& ledger, const std::map<HostId, Vote>& votes);

inline constexpr const char* kLastLedger = "the last ledger that was committed";

std::string describe_spoilt_copy(const std::string& name);
bool tells_of_spoilt_log(const std::string& cause);
std::string describe_lost_file(const std::string& name);
// Whether a run's reason begins with that description of a log.
bool tells_of_lost_log(const std::string& reason);

}  // namespace simclock::cluster
