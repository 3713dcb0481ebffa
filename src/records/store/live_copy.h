#pragma once

// A folder that is copied while its run goes on has each file from another moment. Files only grow, so nothing in such
// a *live copy* is wrong, but its manifest may name more than it has.

#include "records/store/manifest.h"

namespace simclock::records {

bool was_copied_live(const std::filesystem::path& results, const RecordsManifest& manifest);

// The manifest that the folder would have had when it held no more than the copy's tapes do.
RecordsManifest fit_to_tapes(const std::filesystem::path& results, RecordsManifest manifest, size_t guests,
                             bool is_traced);

}  // namespace simclock::records
