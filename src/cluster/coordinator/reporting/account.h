#pragma once

// How what a run has agreed on and shown goes into summary.json and usage.json.

#include "cluster/coordinator/gathering/record_gatherer.h"
#include "cluster/protocol/copy_count.h"
#include "cluster/protocol/protocol_io.h"
#include "cluster/results/documents.h"

namespace simclock::cluster {

Verdict failure_by(const std::exception& error);

// Returns whether it is new.
bool add_warning(Summary& summary, const std::string& warning);
// A warning that holds only until the next `collect` has looked again.
void add_finding(Summary& summary, const std::string& finding);
void describe_new_id(Summary& summary, const std::string& run);
bool goes_on_from(const Summary& summary, const std::string& run);
void describe_scenario(Summary& summary, const scenario::Scenario& scenario);
void describe_shown(Summary& summary, const Shown& shown);
// The one place that says how many copies there are. `count` is missing while they have not been counted.
void describe_copies(Summary& summary, const Ledger& ledger, const std::optional<CopyCount>& count);
// The hosts have been found to lack some of what was saved.
void describe_lack_of_copies(Summary& summary);
void describe_recoveries(Summary& summary, const std::vector<Recovery>& recoveries);
// A checkpoint that is taken while the queues drain lies past the run's end. This shows it, and a recovery from it,
// there.
void describe_end(Summary& summary, Instant end);
void describe_wall_time(Summary& summary, double wall_seconds);
// Sets the status too. For when the outcome is committed and all its records are shown.
void describe_outcome(Summary& summary, const Outcome& outcome, const scenario::Scenario& scenario);
// See events::kUndoneAtTheEnd. The summary keeps these even once the outcome is gone.
std::set<GuestId> guests_undone_at_the_end(const Summary& summary, const scenario::Scenario& scenario);
// Both throw std::runtime_error if the records cannot be read. The first is only for a run that has ended: a figure
// from part of one would mislead.
void describe_metrics(Summary& summary, const scenario::Scenario& scenario, const std::filesystem::path& results);
void describe_events(Summary& summary, const scenario::Scenario& scenario, const std::filesystem::path& results);
// Warns of the guests' files that the default has left on the hosts.
void describe_left_out(Summary& summary, const scenario::Scenario& scenario, const std::filesystem::path& results);

std::vector<Usage::Guest> guest_usage(const Outcome& outcome, const scenario::Scenario& scenario);

}  // namespace simclock::cluster
