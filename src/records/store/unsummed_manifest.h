#pragma once

#include <filesystem>

#include "records/store/manifest.h"

namespace simclock::records {

// Releases up to 0.3.0 gave a manifest no checksum, but the tapes have one, and say nearly all that it does. Throws
// DamagedRecords if the two differ. A tape that is itself damaged is left for its reader to name.
void require_agreement_with_tapes(const std::filesystem::path& results, const RecordsManifest& manifest);

}  // namespace simclock::records
