#pragma once

// guests/NAME/files/: what each guest left in its working folder.

#include <filesystem>
#include <functional>

#include "guest/guest.h"
#include "records/store/manifest.h"

namespace simclock::records {

// Plays the recorded files back, a guest at a time, from the tape whose share includes that guest's end.
// `sink_for` is called before each file. Paths are relative, and lie inside a folder that came before them.
// No path comes twice: a name that is taken, too long or no name at all gets an ending such as ~2.
void replay_files(const std::filesystem::path& results, const RecordsManifest& manifest, size_t guests,
                  const std::function<guest::FileSink&(GuestId)>& sink_for);

// For each guest, a checksum of the files that one epoch recorded for it. It does not depend on the placement.
std::vector<uint64_t> sum_files(const std::filesystem::path& results, const RecordsManifest& manifest, size_t guests,
                                uint64_t epoch);

}  // namespace simclock::records
