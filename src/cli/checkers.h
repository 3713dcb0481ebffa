#pragma once

#include <filesystem>
#include <functional>

#include "cluster/results/documents.h"

namespace simclock::cli {

// Runs the commands of the summary's pending checks, and writes what they say to it and to the results folder, which
// must not be locked. They are the scenario's author's code, so only commands that run an experiment may call this.
void run_pending_checks(cluster::Summary& summary, const std::filesystem::path& results,
                        const std::function<int()>& interrupts);

// For one whose scenario now lies in that folder.
void move_checker(verdict::Checker& checker, const std::filesystem::path& folder);

}  // namespace simclock::cli
