#pragma once

// A deputy is a thread of its agent, so one that exhausts the memory takes the agent with it, and cannot tell of that.
// So each try is noted on disk before it begins, and struck out when it returns.

#include <filesystem>

#include "cluster/transport/caretaker_call.h"

namespace simclock::cluster {

// `if_it_dies` is what a later agent will find. Returns once that is on disk.
void note_try(const std::filesystem::path& run_folder, const Setbacks& if_it_dies);
void strike_try(const std::filesystem::path& run_folder);
// Empty if no try was cut short, or the note is damaged.
Setbacks noted_setbacks(const std::filesystem::path& run_folder);

}  // namespace simclock::cluster
