#pragma once

#include "guest/guest.h"

namespace simclock::kernel {

class StoredDirectory;

// Hands over the folders, regular files and links below `folder`. Calls `sink` inside a Machine::WorkerScope.
void export_folder(StoredDirectory& folder, guest::FileSink& sink);

}  // namespace simclock::kernel
