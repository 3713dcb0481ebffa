#pragma once

#include <filesystem>

namespace simclock::study {

// A run that was stopped before it had saved anything may be unknown to its hosts, and one with no sound summary cannot
// be resumed. This frees the folder of such a run for a new start. What may hold any record is set aside, not removed.
// Nothing of a warm-up is set aside.
void clear_false_start(const std::filesystem::path& results, bool is_warm_up = false);

// Frees a run's folder for a new start, and keeps what it held.
void set_aside(const std::filesystem::path& results);

}  // namespace simclock::study
