#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/contact.h"
#include "cluster/coordinator/local_agents.h"
#include "cluster/coordinator/plan_source.h"
#include "cluster/protocol/host_list.h"
#include "cluster/results/documents.h"
#include "scenario/cluster_file.h"

namespace simclock::cluster {

// Found out before any host is disturbed.
class CannotResume : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

class RunNotFound : public CannotResume {
 public:
  using CannotResume::CannotResume;
};

// The agents that a command works with: those of a cluster file, or local ones that live as long as this object.
class Site {
 public:
  // With an empty `cluster_file`, starts `local_hosts` agents whose data folders are in `results`.
  Site(const std::filesystem::path& cluster_file, const std::filesystem::path& results, uint32_t local_hosts,
       std::string run);

  // They keep the roles that they had.
  explicit Site(AddressBook hosts);

  AddressBook& address_book() { return address_book_; }
  [[nodiscard]] HostList host_list(const RunSettings& settings) const;
  [[nodiscard]] std::vector<HostEntry> host_entries(const HostList& list) const;
  // If the cluster file says.
  [[nodiscard]] std::optional<uint32_t> copies() const { return listed_.copies; }
  void reap();

  // Takes the hosts' programs and libraries as those that the run uses.
  // Throws InputError, which names every host that will not do.
  [[nodiscard]] std::pair<Setup, std::vector<Contact>> survey_for_new_run(
      const scenario::Scenario& scenario, const RunSettings& settings,
      const std::vector<BundleEntry>* bundle = nullptr) const;
  // For a run that exists. Hosts keep their numbers whatever their order in the cluster file now, so this may reorder
  // the directory, and leave gaps in it. Those that were added in mid-run count too, and those that were drained do
  // not.
  std::vector<Contact> survey_run();
  // As the surveyed cluster file gives them. A host that it leaves out keeps the one that it began with.
  [[nodiscard]] Roles roles_in(const Setup& setup) const;
  // From any host that has a sound copy. Throws RunNotFound if none has.
  [[nodiscard]] Setup fetch_setup(const std::vector<Contact>& contacts) const;
  // Where the ways to the programs differ that the hosts have kept.
  [[nodiscard]] std::set<std::string> fetch_disputed_steps(const std::vector<Contact>& contacts) const;

 private:
  // Returns whether it is new.
  bool list_added(const HostAddress& address);
  // By position in the list, which it brings up to date.
  std::vector<Contact> survey_with_changes();
  // A small file of the run's folder there. Empty if the host does not give it.
  [[nodiscard]] std::string fetch_file(HostId host, const Facts& facts, const std::string& name) const;

  std::filesystem::path results_;
  scenario::ClusterFile listed_;
  std::optional<LocalAgents> local_;
  AddressBook address_book_;
  HostList list_;
};

std::map<HostId, Vote> votes_of(const std::vector<Contact>& contacts);
// With the ledgers of votes that were lost. They tell what was saved, but have no manifest and must not be counted.
std::map<HostId, Vote> testimonies_of(const std::vector<Contact>& contacts);
// Names the hosts that have records of the run but have lost their votes, if there are any.
std::optional<std::string> find_orphaned_records(const std::vector<Contact>& contacts);

}  // namespace simclock::cluster
