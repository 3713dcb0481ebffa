#pragma once

#include <filesystem>

#include "cli/options.h"
#include "cli/run_display.h"
#include "replay/recording.h"

namespace simclock::cli {

// For a repeat on those hosts, into that folder.
replay::Stage stage_for(const ClusterOptions& hosts, const std::filesystem::path& results, RunDisplay& display);

// Throws InputError unless the folder is a single run's.
replay::Recording open_recording(const std::filesystem::path& results);

}  // namespace simclock::cli
