#include "guest/kernel/files/storage/undo_log.h"

#include <algorithm>

namespace simclock::kernel {

void UndoLog::preserve(const Contents& file, uint64_t start, uint64_t end) {
  // Whatever lay between the present size and the synced one was saved when it was cut off.
  end = std::min({end, synced_size_, file.size()});
  auto next = stretches_.upper_bound(start);
  if (next != stretches_.begin()) {
    start = std::max(start, std::prev(next)->second.end);
  }
  for (; next != stretches_.end() && next->first < end; ++next) {
    save(file, start, next->first);
    start = next->second.end;
  }
  save(file, start, end);
}

void UndoLog::save(const Contents& file, uint64_t start, uint64_t end) {
  if (start < end) {
    saved_bytes_.copy_from(file, start, saved_size_, end - start);
    stretches_.emplace(start, SavedRange{end, saved_size_});
    saved_size_ += end - start;
  }
}

void UndoLog::reset(const Contents& file) {
  stretches_.clear();
  saved_size_ = 0;
  synced_size_ = file.size();
  // A database syncs after every few blocks, so a small log keeps its host file as it is.
  if (saved_bytes_.size() > (1 << 20)) {
    saved_bytes_.resize(0);
  }
}

void UndoLog::roll_back(Contents& file) {
  file.resize(synced_size_);
  for (const auto& [start, stretch] : stretches_) {
    file.copy_from(saved_bytes_, stretch.saved_at, start, stretch.end - start);
  }
  reset(file);
}

}  // namespace simclock::kernel
