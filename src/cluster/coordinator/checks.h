#pragma once

#include <filesystem>

#include "cluster/results/documents.h"
#include "scenario/scenario.h"

namespace simclock::cluster {

// Makes the scenario's checks of a run whose summary has its status and metrics. It runs no command: one that has not
// run yet is left pending, and counts as failed until then.
void describe_checks(Summary& summary, const scenario::Scenario& scenario, const std::filesystem::path& results);

// From the status and the checks. Once the run has ended, the records get it too.
void describe_verdict(Summary& summary, const std::filesystem::path& results);

// How a check has failed, without what differs from run to run: which bound it broke, how its command ended, or which
// assertions did not hold. The gravest comes first.
std::vector<std::string> ways_of_failing(const Summary::Check& check);

// It has failed for want of evidence, and not by any.
bool lacks_evidence(const Summary::Check& check);

Summary::Check pending_check(Summary::Pending command);
bool has_pending_checks(const Summary& summary);

}  // namespace simclock::cluster
