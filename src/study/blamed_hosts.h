#pragma once

// How a run that hosts have refused tells its study which they were.

#include <filesystem>

#include "cluster/results/documents.h"

namespace simclock::study {

void note_blamed_hosts(const std::filesystem::path& results, const cluster::ProblemsByAddress& problems);
// Removes the note. None are blamed if there is none.
cluster::ProblemsByAddress take_blamed_hosts(const std::filesystem::path& results);

}  // namespace simclock::study
