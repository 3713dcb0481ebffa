#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/hosts/contact.h"
#include "cluster/coordinator/hosts/local_agents.h"
#include "cluster/coordinator/planning/plan_source.h"
#include "cluster/protocol/host_list.h"
#include "cluster/results/documents.h"
#include "scenario/cluster_file.h"

namespace simclock::cluster {

// Found out before any host is disturbed.
class CannotResume : public std::runtime_error {
 public:
  explicit CannotResume(const std::string& reason, Remedy remedy = Remedy::kOtherCoordinator,
                        FailureCause cause = FailureCause::kOther)
      : std::runtime_error(reason), remedy(remedy), cause(cause) {}

  Remedy remedy;
  FailureCause cause;
};

class RunNotFound : public CannotResume {
 public:
  explicit RunNotFound(const std::string& reason) : CannotResume(reason, Remedy::kMoreHosts) {}
};

// The agents that a command works with: those of a cluster file, or local ones that live as long as this object.
class Site {
 public:
  // Which of the hosts that the ledger names are called, beside those that the site began with.
  enum class Reach : uint8_t {
    kNone,
    kAddedHosts,
    kMembers,            // Also those that the cluster file of a later `resume` has brought.
    kMembersAndDrained,  // A drained host keeps what it had.
    kAllHosts,           // The members, wherever they have been seen.
  };
  // Who a coordinator's hosts are.
  enum class Lineup : uint8_t {
    kOfLedger,
    kOfRememberedFile,  // And those that were added in mid-run.
    kOfNamedFile,       // And no others.
  };

  // With an empty `cluster_file`, starts `local_hosts` agents whose data folders are in `results`.
  Site(const std::filesystem::path& cluster_file, const std::filesystem::path& results, uint32_t local_hosts,
       std::string run);

  // Where to look for the hosts of a run that exists.
  explicit Site(AddressBook hosts);

  AddressBook& address_book() { return address_book_; }
  [[nodiscard]] const AddressBook& address_book() const { return address_book_; }
  [[nodiscard]] HostList host_list(const RunSettings& settings) const;
  [[nodiscard]] std::vector<HostEntry> host_entries(const HostList& list) const;
  // Both as the last survey for `run` or `resume` has found them. The warnings are of lines of the cluster file that
  // differ from the run.
  [[nodiscard]] const std::map<HostId, RackOfAgent>& named_racks() const { return named_racks_; }
  [[nodiscard]] const std::vector<std::string>& rack_warnings() const { return rack_warnings_; }
  [[nodiscard]] const scenario::ClusterFile& file() const { return listed_; }
  // Whether the ledger lacks that address, and the disk no longer answers where the ledger has it. It calls there.
  [[nodiscard]] bool has_moved(const HostAddress& address, uint64_t disk) const;
  // If the cluster file says.
  [[nodiscard]] std::optional<uint32_t> copies() const { return listed_.copies; }
  // In its hosts, their racks and roles, and the copies. Call it after a search.
  [[nodiscard]] bool file_agrees_with_ledger() const;
  // The cluster file may then add hosts that answer, but changes nothing of those that the run has.
  void take_file_as_hint();
  void reap();

  // Takes the hosts' programs and libraries as those that the run uses.
  // Throws InputError, which names every host that will not do.
  [[nodiscard]] std::pair<Setup, std::vector<Contact>> survey_for_new_run(
      const scenario::Scenario& scenario, const RunSettings& settings,
      const std::vector<BundleEntry>* bundle = nullptr);
  // How every command finds a run that exists. `ask` gets the votes of the hosts that answer, by any numbers. It is
  // called again, with more addresses, for as long as the ledger that prevails names hosts that have not been found.
  void search(Reach reach, const std::function<std::map<HostId, Vote>(const AddressBook&)>& ask);
  // That ledger. It is empty if there is none.
  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  // The hosts that were added in mid-run, and that the search did not call.
  [[nodiscard]] const std::vector<HostAddress>& left_out() const { return left_out_; }
  // Both search. Hosts keep their numbers whatever their addresses and their order in the cluster file now, so these
  // may reorder the address book, and leave gaps in it. The first is for reading, and has all that answer, even drained
  // ones.
  std::vector<Contact> survey_run(Reach reach = Reach::kMembers);
  // Throws InputError if a file that the user has named disagrees with an agent or the run about a rack.
  std::vector<Contact> survey_to_resume(Lineup lineup);
  // As the surveyed cluster file gives them. A host that it leaves out keeps the one that it began with.
  [[nodiscard]] Roles roles_in(const Setup& setup) const;
  // From any host that has a sound copy. Throws RunNotFound if none has.
  [[nodiscard]] Setup fetch_setup(const std::vector<Contact>& contacts) const;
  // Where the ways to the programs differ that the hosts have kept.
  [[nodiscard]] std::set<std::string> fetch_disputed_steps(const std::vector<Contact>& contacts) const;

 private:
  // By position in the address book.
  std::vector<Contact> survey_all(Reach reach);
  // Orders the list and the address book by number, with only those positions. `known` is each one's number in the
  // ledger.
  std::vector<Contact> arrange(std::vector<Contact> contacts, const std::vector<std::optional<HostId>>& known,
                               const std::function<bool(size_t position)>& keeps);
  // Greets the agent that has answered as `host`. Returns why it is refused, if it is.
  std::optional<std::string> note_rack(HostId host, const Facts& facts, NamedRack named);
  void settle_racks(const std::vector<Contact>& contacts, Lineup lineup);
  // A small file of the run's folder there. Empty if the host does not give it.
  [[nodiscard]] std::string fetch_file(HostId host, const Facts& facts, const std::string& name) const;

  std::filesystem::path results_;
  scenario::ClusterFile listed_;
  bool is_hint_ = false;
  std::optional<LocalAgents> local_;
  AddressBook address_book_;
  HostList list_;
  Ledger ledger_;
  std::vector<HostAddress> left_out_;
  std::map<HostId, RackOfAgent> named_racks_;
  std::vector<std::string> rack_warnings_;
};

std::map<HostId, Vote> votes_of(const std::vector<Contact>& contacts);
// With the ledgers of votes that were lost. They tell what was saved, but have no manifest and must not be counted.
std::map<HostId, Vote> testimonies_of(const std::vector<Contact>& contacts);
// Names the hosts that have records of the run but have lost their votes, if there are any.
std::optional<std::string> find_orphaned_records(const std::vector<Contact>& contacts);

}  // namespace simclock::cluster
