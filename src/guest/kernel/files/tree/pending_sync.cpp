#include "guest/kernel/files/tree/pending_sync.h"

#include "guest/kernel/files/tree/volume.h"

namespace simclock::kernel {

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

void PendingSync::cover_journal(DiskWork& work) { position_ = volume_.begin_commit(work); }

void PendingSync::finish() {
  volume_.finish_commit(position_);
  for (const auto& [file, sync] : std::exchange(files_, {})) {
    file->finish_sync(sync);
  }
}

}  // namespace simclock::kernel
