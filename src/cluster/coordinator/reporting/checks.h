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

bool has_pending_checks(const Summary& summary);

}  // namespace simclock::cluster
