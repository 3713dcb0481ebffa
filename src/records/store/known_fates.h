#pragma once

#include <filesystem>

#include "records/store/manifest.h"

namespace simclock::records {

// The start of the first interval in which a packet was sent whose fate the tapes lack, or kNever. A commit makes sure
// that there is none before what it shows, so this is for tapes that have lost their ends. It decodes the whole trace,
// which must not be off.
Instant fates_known_until(const std::filesystem::path& results, const RecordsManifest& manifest, size_t guests);

}  // namespace simclock::records
