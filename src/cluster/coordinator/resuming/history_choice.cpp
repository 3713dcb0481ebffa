#include "cluster/coordinator/resuming/history_choice.h"

#include <fmt/format.h>

#include <algorithm>

#include "cluster/coordinator/driving/copy_survey.h"
#include "cluster/protocol/holdings.h"
#include "cluster/protocol/lineage.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

// Says which of a history's files the hosts that answer lack.
class LossFinder {
 public:
  LossFinder(const std::vector<Contact>& contacts, const AddressBook& address_book)
      : contacts_(contacts), address_book_(address_book) {
    for (const HostId host : answering_hosts(contacts)) {
      holdings_.claim(host, contacts[host].facts.inventory);
    }
  }

  // A log that another history has cut back ends with that one's ledger, so its length shows nothing.
  [[nodiscard]] std::optional<std::string> lost_log(const Ledger& ledger, Instant begun_before,
                                                    UnreadCopy unread) const {
    std::set<std::string> asked;
    for (const EpochLogs& epoch : ledger.logs_by_epoch) {
      const bool counts = epoch.from < begun_before && !ledger.shelf.has_freed(epoch.epoch);
      for (const StoredFile& log : counts ? epoch.logs : std::vector<StoredFile>{}) {
        if (const StoredFile& home = ledger.home_of(epoch.epoch, log);
            asked.insert(home.name).second && !any_host_gives(home, address_book_, contacts_, unread)) {
          return home.name;
        }
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<std::string> lost_file(const History& history) const {
    const std::vector<StoredFile> lost = holdings_.unclaimed(history.ledger.with_final_files(history.manifest.pieces));
    return lost.empty() ? lost_log(history.ledger, kNever, UnreadCopy::kIsLost) : lost.front().name;
  }

 private:
  const std::vector<Contact>& contacts_;
  const AddressBook& address_book_;
  Holdings holdings_;
};

bool has_more_than(const Ledger& other, const Vote& vote) {
  const Ledger own = proven_part_of(vote.ledger());
  const Ledger others = proven_part_of(other);
  return std::max(own.shown_until, vote.confirmed_until) > others.shown_until ||
         std::max(own.saved_until, vote.confirmed_until) > others.saved_until || (own.outcome && !others.outcome) ||
         saved_apart_from(other, vote);
}

}  // namespace

bool may_be_of_other_history(const Vote& vote, const Ledger& ledger) {
  return is_of_other_history(vote, ledger) ||
         (vote.accepted && !ledger.ancestors.empty() && !descends_from(ledger, {vote.version().epoch}));
}

std::optional<History> choose_history(const std::map<HostId, Vote>& votes, const RecordGatherer& gatherer) {
  std::map<HostId, Vote> fitting = votes;
  std::erase_if(fitting, [&](const auto& each) {
    return !each.second.accepted || gatherer.conflict_with(each.second.accepted->ledger);
  });
  return newest_history(fitting.empty() ? votes : fitting);
}

Ledger choose_saved_ledger(const std::map<HostId, Vote>& votes, const RecordGatherer& gatherer,
                           const Summary& summary) {
  Ledger newest = choose_history(votes, gatherer).value_or(History{}).ledger;
  // The folder may know that more was committed than these hosts can prove.
  for (const Ledger& ledger : {saved_part_of(newest, votes), proven_part_of(newest)}) {
    if (!have_parted(ledger, newest) && !gatherer.conflict_with(ledger) && !find_forgotten_records(ledger, summary)) {
      return ledger;
    }
  }
  return newest;
}

std::map<HostId, Vote> BrokenHistory::left_out_of(std::map<HostId, Vote> votes) const {
  std::erase_if(votes, [this](const auto& each) { return hosts.contains(each.first); });
  return votes;
}

std::optional<BrokenHistory> find_broken_history(const std::map<HostId, Vote>& votes,
                                                 const std::vector<Contact>& contacts,
                                                 const AddressBook& address_book) {
  const History first = newest_history(votes).value_or(History{});
  std::map<HostId, Vote> others = votes;
  std::erase_if(others, [&](const auto& each) { return !may_be_of_other_history(each.second, first.ledger); });
  const std::optional<History> other = newest_history(others);
  if (!other) {
    return std::nullopt;
  }
  BrokenHistory broken{.other = other->ledger};
  for (const auto& [host, vote] : votes) {
    if (is_of_other_history(vote, other->ledger) || prevails(vote.ledger(), other->ledger)) {
      broken.hosts.insert(host);
      broken.has_saved_more |= has_more_than(other->ledger, vote);
    }
  }
  const LossFinder finder(contacts, address_book);
  std::optional<std::string> lost;
  if (!broken.has_saved_more) {
    lost = finder.lost_file(first);
  } else if (have_parted(first.ledger, other->ledger)) {
    // Saved records are given up only on their hosts' word.
    lost = finder.lost_log(first.ledger, proven_part_of(other->ledger).saved_until, UnreadCopy::kMayBeWhole);
  }
  if (!lost || (!broken.has_saved_more && finder.lost_file(*other))) {
    return std::nullopt;
  }
  broken.lost_file = std::move(*lost);
  broken.is_beyond_repair =
      std::ranges::includes(hosts_of(voters_of(votes)), hosts_of(undrained_hosts(first.ledger.charter)));
  return broken;
}

void cut_back_to_saved(Ledger& ledger) {
  std::vector<EpochLogs>& epochs = ledger.logs_by_epoch;
  const auto unsaved = std::ranges::find_if(epochs, [&](const EpochLogs& each) {
    return each.takes_over_at != kNever && each.takes_over_at >= ledger.saved_until;
  });
  ledger.checkpoint.at = unsaved == epochs.end() ? std::min(ledger.checkpoint.at, ledger.shown_until) : unsaved->from;
  epochs.erase(unsaved, epochs.end());
  ledger.shown_until = ledger.saved_until;
  ledger.outcome.reset();
  ledger.last_commit.reset();  // It was never proposed as it is now, so it proves no commit.
}

std::optional<std::string> find_forgotten_records(const Ledger& ledger, const Summary& summary) {
  if (ledger.outcome || (at_ns(summary.saved_until_ns) <= ledger.shown_until && !summary.ended)) {
    return std::nullopt;
  }
  return fmt::format(
      "records were saved until {}, but the hosts that answer know of them only until {}: they were left out of the "
      "run, or their disks were rolled back",
      summary.ended ? "the end" : scenario::format_duration(Duration(summary.saved_until_ns)),
      scenario::format_duration(ledger.shown_until.time_since_epoch()));
}

}  // namespace simclock::cluster
