#pragma once

#include <filesystem>
#include <vector>

#include "records/analysis/witnesses.h"
#include "scenario/scenario.h"

namespace simclock::cluster {

// The processes that surely wrote data which is in a file of the results. Other files came from the scenario, an
// image, the host or another guest, or are empty, and may have had a whole history in a buffer.
std::vector<std::pair<GuestId, uint32_t>> processes_with_own_files(const scenario::Scenario& scenario,
                                                                   const std::filesystem::path& results,
                                                                   const records::Witnesses& witnesses);

}  // namespace simclock::cluster
