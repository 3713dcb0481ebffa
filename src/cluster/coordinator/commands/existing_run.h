#pragma once

// The steps that the commands about a run that exists have in common.

#include "cluster/coordinator/commands/commands.h"
#include "cluster/coordinator/driving/site.h"

namespace simclock::cluster {

// The summary of the run that a command is about, as far as the folder and the flags give it. Locks the folder.
Summary identify_run(ResultsFolder& folder, const Invocation& invocation, const std::string& run);

// Moves the folder's results to `run-NAME` inside it, and keeps only the records up to that epoch. Returns the summary
// of what is left.
Summary keep_earlier_results(const ResultsFolder& folder, const Summary& summary, const std::string& name,
                             uint32_t last_common_epoch);

// The summary takes the flag's file only once its hosts have shown that they know the run, since no flag undoes that.
std::string cluster_file_for(const Invocation& invocation, const Summary& summary);

// For a command that changes nothing of the run, and so must not change what a later `resume` does.
void remember_file_of_reader(Summary& summary, const Invocation& invocation, const Site& site);
Site site_of(const ResultsFolder& folder, const Invocation& invocation, const Summary& summary);

// A run that neither the hosts nor the folder know of is a mistake in the command. If just its hosts have lost it, the
// summary no longer claims their copies.
Setup fetch_known_setup(const ResultsFolder& folder, const Invocation& invocation, const Site& site,
                        const std::vector<Contact>& contacts, Summary& summary);

// Before anything else is put in a new folder, or a command that is cut short would leave one that the next refuses.
void name_run_in(const ResultsFolder& folder, const Summary& summary);

// `profile` replays the run from it, even when the hosts have gone. No run fails for the lack of it.
void keep_setup(const ResultsFolder& folder, const std::string& file);
// Writes again, from the folder's own records, the guests' output that a power loss has taken from it.
void mend_without_hosts(const ResultsFolder& folder);

// For a folder that a command has made for itself. If that fails, it only takes up room.
void remove_scratch(const std::filesystem::path& folder);

// As collect_run, in a folder that is locked. After a Follower, it fetches only what that has not.
Summary collect_in(ResultsFolder& folder, const Invocation& invocation, Summary summary,
                   const std::optional<FolderLogs::Mark>& followed = {});

}  // namespace simclock::cluster
