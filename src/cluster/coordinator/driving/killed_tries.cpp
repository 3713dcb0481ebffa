#include "cluster/coordinator/driving/killed_tries.h"

#include <fmt/format.h>

#include "base/anchored.h"
#include "cluster/coordinator/driving/copy_survey.h"
#include "cluster/coordinator/reporting/account.h"
#include "cluster/store/disk.h"
#include "cluster/store/sealed.h"

namespace simclock::cluster {
namespace {

constexpr std::string_view kKind = "SCNEWID\n";

std::filesystem::path note_in(const ResultsFolder& folder) {
  return records::records_folder(folder.path()) / "new-run";
}

}  // namespace

void note_new_run(const ResultsFolder& folder, const std::string& run) {
  write_file_durably(note_in(folder), as_view(seal(kKind, run)));
}

void forget_new_run(const ResultsFolder& folder) { anchored::remove(note_in(folder)); }

void remove_killed_try(const ResultsFolder& folder, AddressBook hosts, Summary& summary) {
  const std::string note = read_if_there(note_in(folder));
  const auto opened = unseal(kKind, note);
  if (!opened) {
    return;
  }
  if (hosts.run = opened->payload; hosts.run != summary.run) {
    const std::vector<Contact> contacts = survey(hosts, {});
    const Hosts answering = answering_hosts(contacts);
    const size_t listed = std::ranges::count_if(hosts.addresses, [](const auto& each) { return !each.host.empty(); });
    // Once it has a ledger, another coordinator may have gone on from it.
    const bool exists =
        std::ranges::any_of(contacts, [](const Contact& each) { return each.facts.vote.accepted.has_value(); });
    if (exists || !abandon_run(hosts, answering) || answering.size() < listed) {
      add_warning(summary, describe_left_try(hosts.run));
    }
  }
  forget_new_run(folder);
}

std::string describe_left_try(const std::string& run) {
  return fmt::format("a try at a new run has left runs/{} in the hosts' data folders; it can be removed", run);
}

}  // namespace simclock::cluster
