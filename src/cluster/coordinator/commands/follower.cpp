#include "cluster/coordinator/commands/follower.h"

#include "cluster/agent/machine.h"
#include "cluster/coordinator/driving/copy_survey.h"
#include "cluster/coordinator/driving/site.h"
#include "cluster/coordinator/resuming/history_choice.h"
#include "cluster/protocol/election.h"
#include "cluster/protocol/lineage.h"

namespace simclock::cluster {

// Only within an epoch are records never taken back. A new gatherer finds out what still counts.
bool Follower::can_go_on_to(const Ledger& ledger) const {
  const auto has_own_logs = [](const Ledger& each) {
    return !each.logs_by_epoch.empty() && each.logs_by_epoch.back().epoch == each.version.epoch.number;
  };
  return last_ && last_->version.epoch == ledger.version.epoch && has_own_logs(*last_) && has_own_logs(ledger) &&
         ledger.shown_until >= last_->shown_until && ledger.checkpoint >= last_->checkpoint;
}

void Follower::open(const Setup& setup) {
  finish();
  RecordGatherer& gatherer = gatherer_.emplace(results_, setup.scenario, OtherRuns{}, setup.build == build_id());
  gatherer.follow();
  gatherer.reread_from_folder(in_folder_);
}

FolderLogs::Mark Follower::finish() {
  last_.reset();
  if (gatherer_) {
    for (const auto& [log, added] : gatherer_->logs().mark()) {
      in_folder_[log].length = std::max(in_folder_[log].length, added.length);
    }
    gatherer_->close();
    gatherer_.reset();
  }
  return in_folder_;
}

std::optional<Shown> Follower::gather(const AddressBook& hosts, const Summary& summary,
                                      const std::stop_token& stop) try {
  Site site(hosts);
  const std::vector<Contact> contacts = site.survey_run();
  const Setup& setup = setup_ ? *setup_ : setup_.emplace(site.fetch_setup(contacts));
  const std::map<HostId, Vote> testimonies = testimonies_of(contacts);
  if (!gatherer_ || !can_go_on_to(choose_saved_ledger(testimonies, *gatherer_, summary))) {
    open(setup);
  }
  RecordGatherer& gatherer = gatherer_.value();
  const Ledger ledger = choose_saved_ledger(testimonies, gatherer, summary);
  const auto conflict = gatherer.conflict_with(ledger);
  const auto finding = conflict ? conflict : find_forgotten_records(ledger, summary);
  // Fewer hosts may just be those that the run has left out.
  if (const auto votes = votes_of(contacts);
      finding && !lacking_quorum(site.ledger(), votes) && !is_behind(site.ledger(), votes)) {
    throw HostsLackRecords(*finding);
  }
  // The end is left to `collect`.
  if (ledger.outcome || finding || !spread_proof(ledger, site.address_book(), contacts)) {
    return std::nullopt;
  }
  LogSources log_sources(answering_hosts(contacts), 0s);
  for (HostId host = 0; host < contacts.size(); ++host) {
    log_sources.note_files(host, contacts[host].facts.inventory);
  }
  last_.reset();
  gatherer.catch_up(ledger, site.address_book(), log_sources, stop);
  const Shown shown = gatherer.publish(ledger);
  last_ = ledger;
  return shown;
} catch (const RunNotFound&) {
  return std::nullopt;
} catch (const LogUnavailable&) {
  return std::nullopt;
}

}  // namespace simclock::cluster
