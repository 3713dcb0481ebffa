#pragma once

#include <functional>
#include <stop_token>

#include "cluster/protocol/messages.h"
#include "cluster/store/file_store.h"
#include "cluster/store/setup.h"

namespace simclock::cluster {

// Reads all that a result needs of this host: its copies of the request's files, the setup, and the files that were
// sent apart. Throws std::runtime_error if any is gone or damaged.
Obtained reread(const Obtain& request, FileStore& store, const Setup& setup, const std::stop_token& stop);

// Reads a run's folder while no epoch need be under way. `on_progress` is called for each piece that is read.
SoundCopies check_copies(const CopyCheck& request, const std::filesystem::path& folder,
                         const std::function<void()>& on_progress);

}  // namespace simclock::cluster
