#pragma once

// The steps that the commands about a run that exists have in common.

#include "cluster/coordinator/commands.h"
#include "cluster/coordinator/site.h"

namespace simclock::cluster {

// The summary of the run that a command is about, as far as the folder and the flags give it. Locks the folder.
Summary identify_run(ResultsFolder& folder, const Invocation& invocation, const std::string& run);

// The summary takes the flag's file only once its hosts have shown that they know the run, since no flag undoes that.
std::string cluster_file_for(const Invocation& invocation, const Summary& summary);

// As collect_run, in a folder that is locked.
Summary collect_in(ResultsFolder& folder, const Invocation& invocation, Summary summary);

// Adds to the folder what a run that is going on has saved. Nothing if the hosts cannot give that just now.
std::optional<Shown> gather_so_far(const std::filesystem::path& results, const AddressBook& hosts,
                                   const Summary& summary, const std::stop_token& stop);

}  // namespace simclock::cluster
