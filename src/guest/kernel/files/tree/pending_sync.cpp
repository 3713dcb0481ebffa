#include "guest/kernel/files/tree/pending_sync.h"

#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {

PendingSync::PendingSync(Volume& volume)
    : volume_(volume), position_(volume.journal().mark()), began_(volume.write_back().mark()) {}

PendingSync::~PendingSync() {
  for (const auto& [file, sync] : files_) {
    file->abandon_sync(sync);
  }
}

void PendingSync::cover(RegularFile& file, uint64_t offset, uint64_t length) {
  if (file.has_unsynced_changes()) {
    files_.emplace_back(file.shared_as<RegularFile>(), file.begin_sync(offset, length));
  }
}

void PendingSync::finish() {
  volume_.journal().commit(position_);
  volume_.write_back().note_commit(began_);
  for (const auto& [file, sync] : std::exchange(files_, {})) {
    file->finish_sync(sync);
  }
}

}  // namespace simclock::kernel
