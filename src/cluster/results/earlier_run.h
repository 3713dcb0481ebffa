#pragma once

// An archive may have later records of a run than those from which a new run has gone on.

#include <cstdint>
#include <filesystem>
#include <string>

namespace simclock::cluster {

// Moves the results of `run` to a results folder of their own inside this one, and returns its path. Only the records
// up to that epoch's stay too, without a manifest. The summary is left to the caller, and until that is replaced, a
// call that was cut short may be repeated.
std::filesystem::path keep_earlier_run(const std::filesystem::path& results, const std::string& run,
                                       uint32_t last_common_epoch);

}  // namespace simclock::cluster
