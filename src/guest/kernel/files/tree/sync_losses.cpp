#include "guest/kernel/files/tree/sync_losses.h"

#include "guest/kernel/files/disk/disk.h"

namespace simclock::kernel {
namespace {

FileRanges bytes_in(const PageSet& set, const FilePages& file, Pages pages) {
  FileRanges bytes;
  set.for_each_in(pages, [&](Pages run) { bytes += FileRange(file.offset_of(run.first), file.offset_of(run.end)); });
  return bytes;
}

}  // namespace

void SyncLosses::begin(UndoLog::Mark sync, const FilePages& file, Pages pages) {
  const Disk& disk = file.disk();
  if (disk.settings().failed_sync != scenario::Disk::FailedSync::kClean) {
    return;
  }
  if (FileRanges bytes = bytes_in(disk.cache.dirty(), file, pages) + bytes_in(disk.failed, file, pages);
      !bytes.empty()) {
    unsettled_.emplace(sync, std::move(bytes));
  }
}

void SyncLosses::settle(const FilePages& file, Pages pages) {
  if (unsettled_.empty() || pages.empty()) {
    return;
  }
  const FileRanges written = FileRanges(FileRange(file.offset_of(pages.first), file.offset_of(pages.end))) -
                             bytes_in(file.disk().cache.dirty(), file, pages);
  const FileRanges failed = bytes_in(file.disk().failed, file, pages);
  for (auto& [sync, bytes] : unsettled_) {
    if (const FileRanges lost = bytes & failed; !lost.empty()) {
      lost_[sync] += lost;
    }
    bytes -= written;
  }
  std::erase_if(unsettled_, [](const auto& entry) { return entry.second.empty(); });
}

FileRanges SyncLosses::of(UndoLog::Mark sync) const {
  const auto found = lost_.find(sync);
  return found != lost_.end() ? found->second : FileRanges{};
}

void SyncLosses::end(UndoLog::Mark sync) {
  unsettled_.erase(sync);
  lost_.erase(sync);
}

}  // namespace simclock::kernel
