#pragma once

// What `files` and `discard` do with all that a run has left on its hosts.

#include <filesystem>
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
// line for each silent host that `cluster_file` does without.
std::string discard_run(const std::filesystem::path& results, Summary summary,
                        const std::filesystem::path& cluster_file);

// Has each host that answers remove all that it has of the run. Each that may still have some gets a problem.
void discard_on_hosts(const AddressBook& hosts, std::vector<Contact>& contacts);

}  // namespace simclock::cluster
