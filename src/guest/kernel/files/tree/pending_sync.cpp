#include "guest/kernel/files/tree/pending_sync.h"

#include "guest/kernel/files/tree/drive.h"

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

void PendingSync::cover_journal() { position_ = drive_.journal().ended(); }

void PendingSync::cover_early_writes(OrderedData& data, DiskWork& work) {
  early_writes_.emplace_back(data.file().shared_as<RegularFile>(), data.parts_saved_by(position_.transaction, work));
}

void PendingSync::finish() {
  drive_.journal().commit(position_);
  for (const auto& [file, parts] : std::exchange(early_writes_, {})) {
    if (const std::shared_ptr<RegularFile> living = file.lock()) {
      living->ordered_data()->save(parts);
    }
  }
  for (const auto& [file, sync] : std::exchange(files_, {})) {
    file->finish_sync(sync);
  }
}

}  // namespace simclock::kernel
