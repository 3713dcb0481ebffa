#pragma once

#include <cstdint>
#include <filesystem>

namespace simclock::study {

enum class RunKind : uint8_t { kPlain, kFromAState, kWarmUp };

// A run that was stopped before it had saved anything may be unknown to its hosts, and one with no sound summary cannot
// be resumed. This frees the folder of such a run for a new start. What may hold any record is set aside, not removed.
// Nothing of a warm-up is set aside, nor of a run from a state that is known to have shown and saved nothing.
void clear_false_start(const std::filesystem::path& results, RunKind kind);

// Returns the folder's new name, by which `discard` still knows it.
std::filesystem::path move_aside(const std::filesystem::path& results);
// Frees a run's folder for a new start, and keeps what it held.
void set_aside(const std::filesystem::path& results);
// The same, but its hosts remove its checkpoint at once.
void set_aside_for_room(const std::filesystem::path& results);

// Once a run has ended, the hosts of its earlier tries need not keep those going.
void release_set_aside(const std::filesystem::path& results);

}  // namespace simclock::study
