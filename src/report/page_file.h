#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>

namespace simclock::report {

// Puts the data into the page, writes it as the folder's report.html, and returns that path.
std::filesystem::path write_page(std::string page, const std::filesystem::path& folder, const nlohmann::json& data,
                                 unsigned mode = 0644);

}  // namespace simclock::report
