#pragma once

#include <map>
#include <optional>

#include <functional>
#include "cluster/protocol/holdings.h"

namespace simclock::cluster {

// Why some hosts cannot go on with a run.
struct Obstacle {
  enum class Kind : uint8_t { kNoMajority, kLostLedger, kLostLog, kLostFinalFile, kLostPiece, kNoRunner };
  Kind kind = Kind::kNoMajority;
  std::string reason;

  static Obstacle of_lost_file(const std::string& name);
};

// A coordinator that has led the run knows that its ledger is the last. Any other may be looking at an old disk.
enum class Candidate : uint8_t { kIncumbent, kNewcomer };

// The promises given for one new epoch, and what they allow.
class Election {
 public:
  explicit Election(Candidate candidate) : candidate_(candidate) {}

  void on_promised(HostId host, const Promised& promise);
  void forget(HostId host);

  [[nodiscard]] const std::map<HostId, Vote>& votes() const { return votes_; }
  [[nodiscard]] const Holdings& holdings() const { return holdings_; }

  // Why the run cannot go on from `history` with those who have promised, if it cannot.
  [[nodiscard]] std::optional<Obstacle> obstacle(const History& history,
                                                 const std::function<bool(const StoredFile&)>& folder_holds) const;

 private:
  Candidate candidate_;
  std::map<HostId, Vote> votes_;
  Holdings holdings_;
};

// Why `votes` may not decide anything after `ledger`, if they may not. They must be a quorum of its voters, and for a
// newcomer also of all the undrained hosts, since one old disk can be a quorum of voters who had dwindled.
std::optional<std::string> lacking_quorum(const Ledger& ledger, const std::map<HostId, Vote>& votes,
                                          Candidate candidate = Candidate::kNewcomer);

// Whether the quorum is one disk that breaks a tie. No other host then shows whether that has been rolled back.
bool rests_on_one_of_two(const Ledger& ledger, const std::map<HostId, Vote>& votes);

inline constexpr const char* kLastLedger = "the last ledger that was committed";

// A copy that counted is no more.
class SpoiltLog : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

std::string describe_spoilt_copy(const std::string& name);
// Throws SpoiltLog if the file is a log.
[[noreturn]] void throw_spoilt_copy(const std::string& name);
std::string describe_lost_file(const std::string& name);
// What a host tells its coordinator if work on its files throws.
Trouble trouble_with_disk(const std::exception& error);

}  // namespace simclock::cluster
