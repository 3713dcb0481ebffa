#pragma once

#include <filesystem>

namespace simclock::report {

// Writes report.html and links.csv into a results folder, and returns the page's path. A run that failed, is damaged or
// is still going on gets a page too, which says so. For damaged records it then throws DamagedRecords.
std::filesystem::path write_report(const std::filesystem::path& results);

}  // namespace simclock::report
