#pragma once

#include <filesystem>
#include <functional>

#include "cluster/results/documents.h"

namespace simclock::cli {

// Runs the commands of the summary's pending metrics and checks, and writes what they say to it. They are the
// scenario's author's code, so only commands that run or judge an experiment may call this.
void run_pending_commands(cluster::Summary& summary, const std::filesystem::path& results,
                          const std::function<int()>& interrupts);
// The same, and it writes to the results folder too, which must not be locked.
void run_pending_checks(cluster::Summary& summary, const std::filesystem::path& results,
                        const std::function<int()>& interrupts);

// Leaves them all to be run again, as `adjust` changes them.
void take_back_commands(cluster::Summary& summary, const std::function<void(verdict::Checker&)>& adjust);

// For one whose scenario now lies in that folder.
void move_checker(verdict::Checker& checker, const std::filesystem::path& folder);

}  // namespace simclock::cli
