#pragma once

// Sizes past which a scenario is refused before any work is spent on it. docs/scenario.md lists them.

#include <cstdint>

#include "base/time.h"

namespace simclock::scenario {

inline constexpr int64_t kMaxGuests = 100'000;
inline constexpr int64_t kMaxProcesses = 1'000'000;
inline constexpr size_t kMaxDisks = 63;         // Of one guest, apart from its own.
inline constexpr size_t kMaxMounts = 200;       // Of one guest.
inline constexpr size_t kMaxSecondPlaces = 64;  // Those of them with `same_as`.
inline constexpr int64_t kMaxRouters = 1'000'000;
inline constexpr int64_t kMaxLinks = 10'000'000;
inline constexpr int64_t kMaxEvents = 10'000;           // Occurrences of one.
inline constexpr int64_t kMaxEventTargets = 5'000'000;  // Guests and links, counted each time that they are named.
inline constexpr size_t kMaxPicks = 10'000;
// How often Compose services may start or stop. Each has an equal share.
inline constexpr size_t kMaxChangesOfServices = 1'000'000;
inline constexpr size_t kMaxSigns = 3 * kMaxGuests + 10'000;
inline constexpr size_t kMaxCuedLinkWork = 500'000;  // States of CuedLinks, times its links and tracks.
inline constexpr size_t kMaxCuedRoutings = 256;      // Those of them that need routes of their own.
inline constexpr int64_t kMaxHosts = 1000;
inline constexpr uint64_t kMaxRunsInAStudy = 100'000;
inline constexpr int64_t kMaxCores = 4096;
inline constexpr int64_t kMaxBundledFiles = 100'000;
inline constexpr uint64_t kMaxInputFileBytes = 256'000'000;
inline constexpr uint64_t kMaxDocumentBytes = 1'000'000'000;  // In memory, with aliases expanded.
inline constexpr uint64_t kMaxScenarioBytes = 2'000'000'000;  // All that is read and copied: see Budget.
inline constexpr uint64_t kMaxValueBytes = 1'000'000;         // With templates expanded.
inline constexpr uint64_t kMaxCommandBytes = 1'000'000'000;   // All guests' commands and environments together.
inline constexpr uint64_t kMaxBitsPerSecond = 100'000'000'000'000;
inline constexpr uint64_t kMaxQueueBytes = 4'000'000'000;
inline constexpr Duration kMaxDuration = std::chrono::days{3650};
inline constexpr Duration kMaxLatency = 1h;
inline constexpr std::chrono::years kMaxJourney{60};  // With kMaxDuration, it must stay short of kForever.

}  // namespace simclock::scenario
