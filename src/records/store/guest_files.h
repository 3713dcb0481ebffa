#pragma once

// guests/NAME/files/: what each guest left in its working folder.

#include <filesystem>
#include <functional>

#include "guest/guest.h"
#include "records/store/manifest.h"

namespace simclock::records {

// Plays the recorded files back, a guest at a time, from the first tape that reached that guest's end.
// `sink_for` is called before each file. Paths are relative, and lie inside a folder that came before them.
// No path comes twice: a name that is taken, too long or no name at all gets an ending such as ~2.
void replay_files(const std::filesystem::path& results, const RecordsManifest& manifest, size_t guests,
                  const std::function<guest::FileSink&(GuestId)>& sink_for);

}  // namespace simclock::records
