#pragma once

// records/scenario.yaml: the run's scenario, with its flags applied and its events as they were drawn.

#include <filesystem>
#include <string>

namespace simclock::records {

inline constexpr const char* kDrawnScenarioFile = "scenario.yaml";

bool is_sound_drawn_scenario(const std::string& file);

// It keeps nothing if the text is empty.
void keep_drawn_scenario(const std::filesystem::path& results, const std::string& text);

// Throws InputError if there is none, or if it has been damaged.
std::string read_drawn_scenario(const std::filesystem::path& results);

}  // namespace simclock::records
