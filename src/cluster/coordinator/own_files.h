#pragma once

#include <filesystem>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::cluster {

// The guests whose files in the results surely hold data that their programs wrote. The rest came from the scenario, an
// image, the host or another guest, or is empty, and may have had a whole history in its buffer.
std::vector<GuestId> guests_with_own_files(const scenario::Scenario& scenario, const std::filesystem::path& results);

}  // namespace simclock::cluster
