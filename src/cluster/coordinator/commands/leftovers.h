#pragma once

// What `files` and `discard` do with all that a run has left on its hosts.

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "cluster/coordinator/hosts/contact.h"
#include "cluster/results/documents.h"
#include "records/store/file_unpacker.h"

namespace simclock::cluster {

// Of a run that has ended. `cluster_file` is empty for the one that the summary names. It writes nothing in `results`.
records::FileSupply fetch_from_hosts_of(const std::filesystem::path& results, const Summary& summary,
                                        const std::filesystem::path& cluster_file);

// `results` may be without a summary, if a cluster file is given. Throws InputError if the run is going on, and
// std::runtime_error, once it has removed all that it can, if some host may still have a part. Returns a
// line for each silent host that `cluster_file` does without. A run that it went on from goes too, if that is proven to
// have saved nothing more. `on_news` is told what becomes of each.
std::string discard_run(
    const std::filesystem::path& results, Summary summary, const std::filesystem::path& cluster_file,
    const std::function<void(const std::string&)>& on_news = [](const std::string&) {});

// Has each host that answers remove all that it has of the run. Each that may still have some gets a problem.
void discard_on_hosts(const AddressBook& hosts, std::vector<Contact>& contacts);

}  // namespace simclock::cluster
