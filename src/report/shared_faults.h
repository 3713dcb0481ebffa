#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>

#include "report/study_report.h"

namespace simclock::report {

// For each way in which a study's runs have failed: the faults and settings that set them apart from those that passed,
// and a lane of faults for each of the first few.
nlohmann::json shared_faults(const StudyTable& table, const std::filesystem::path& folder);

}  // namespace simclock::report
