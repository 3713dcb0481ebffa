#pragma once

#include <map>
#include <stop_token>

#include "cluster/coordinator/driving/site.h"
#include "cluster/protocol/election.h"
#include "cluster/results/documents.h"

namespace simclock::cluster {

// What a run's hosts have answered, by their positions in a list of addresses. It only keeps coordinators out of each
// other's way. That no two commit at once rests on the votes, as it does for `resume`.
class Canvass {
 public:
  static constexpr uint32_t kMostFailedTries = 4;
  // More, since hosts also die for reasons of their own.
  static constexpr uint32_t kMostDeaths = 16;

  explicit Canvass(std::map<size_t, CaretakerNews> answers = {});

  void note_bulletin(size_t position, Bulletin bulletin) { answers_.at(position).bulletin = std::move(bulletin); }
  [[nodiscard]] const std::map<size_t, CaretakerNews>& answers() const { return answers_; }
  // By the hosts' numbers. Of two with one number, that with the older ledger gets one that no run uses.
  [[nodiscard]] const std::map<HostId, Vote>& votes() const { return votes_; }
  [[nodiscard]] size_t position_of_voter(HostId host) const { return positions_.at(host); }
  [[nodiscard]] std::optional<size_t> position_of_disk(uint64_t disk) const;
  // The one that prevails. It is empty if no host has any.
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  [[nodiscard]] bool has_quorum(Candidate candidate = Candidate::kNewcomer) const;
  [[nodiscard]] bool rests_on_one_of_two() const;
  // Whether every later coordinator is bound to find that ledger's custody, and that it releases the disk.
  [[nodiscard]] bool is_custody_settled() const;
  [[nodiscard]] bool has_released(uint64_t disk) const;

  [[nodiscard]] std::optional<size_t> coordinator() const;
  // For any coordinator, even one that is silent.
  [[nodiscard]] bool is_at_work() const;
  [[nodiscard]] bool is_with_command() const;
  // Who should see to the run now, if anyone.
  [[nodiscard]] std::optional<size_t> successor() const;
  // Why the last coordinator could not go on, unless one has committed anything since.
  [[nodiscard]] std::optional<std::string> hindrance() const;
  // Why the run has failed, if too many have tried in vain since it last got further.
  [[nodiscard]] std::optional<Ending> lasting_failure() const;

 private:
  [[nodiscard]] bool has_quorum_where(const std::function<bool(const Ledger&)>& holds) const;
  [[nodiscard]] Setbacks setbacks_of(const CaretakerNews& news) const;

  std::map<size_t, CaretakerNews> answers_;
  std::map<HostId, Vote> votes_;
  std::map<HostId, size_t> positions_;
  Ledger ledger_;
};

// Hosts that wait for others keep trying meanwhile. Each try looks like a run that goes on, until it comes to nothing.
class HindranceWatch {
 public:
  // Returns how long ago the run was first hindered at the point where it is now, or 0 if nothing hinders it.
  Duration note(const Canvass& found);

 private:
  std::optional<std::pair<Instant, uint64_t>> point_;  // With the term.
  WallTime since_;
};

// Nothing if the host does not answer.
std::optional<CaretakerNews> call_caretaker(const AddressBook& hosts, size_t position, const CaretakerCall& call,
                                            const std::stop_token& stop = {});
// By positions in the site's address book, to which it adds the hosts that the ledger names. If any answer
// elsewhere than the ledger says, they may be unable to find each other, so it tells them all.
Canvass canvass_run(Site& site, const CaretakerCall& call, const std::stop_token& stop = {});

// Each silent host holds a thread for the whole patience.
inline constexpr size_t kCallsAtOnce = 64;

}  // namespace simclock::cluster
