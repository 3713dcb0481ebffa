#include "guest/kernel/files/tree/lock_set.h"

#include <algorithm>

namespace simclock::kernel {

const Lock* LockSet::conflict(const Lock& wanted) const {
  if (wanted.type == F_UNLCK) {
    return nullptr;
  }
  const auto found = std::ranges::find_if(locks_, [&](const Lock& held) {
    return held.owner != wanted.owner && held.start < wanted.end && wanted.start < held.end &&
           (held.type == F_WRLCK || wanted.type == F_WRLCK);
  });
  return found != locks_.end() ? &*found : nullptr;
}

void LockSet::set(Lock lock) {
  std::vector<Lock> kept;
  const auto keep = [&](const Lock& held, uint64_t start, uint64_t end) {
    if (start < end) {
      kept.push_back({held.owner, held.type, start, end});
    }
  };
  bool weakened = false;
  for (const Lock& held : locks_) {
    if (held.owner != lock.owner || held.end < lock.start || lock.end < held.start) {
      kept.push_back(held);
    } else if (held.type == lock.type) {
      lock.start = std::min(lock.start, held.start);
      lock.end = std::max(lock.end, held.end);
    } else {
      keep(held, held.start, lock.start);
      keep(held, lock.end, held.end);
      weakened = true;
    }
  }
  if (lock.type != F_UNLCK) {
    kept.push_back(lock);
  }
  std::ranges::stable_sort(kept, {}, &Lock::start);
  locks_ = std::move(kept);
  if (weakened) {
    waiters.notify();
  }
}

}  // namespace simclock::kernel
