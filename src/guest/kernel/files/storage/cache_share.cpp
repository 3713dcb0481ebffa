#include "guest/kernel/files/storage/cache_share.h"

#include <sys/mman.h>

#include <algorithm>
#include <new>

#include "guest/machine/memory/host_memory.h"

namespace simclock::kernel {
namespace {

// Enough for all that one instruction or one copy uses.
constexpr uint64_t kLeastBytes = 8 << 20;

// Shared by the worker's host processes, which run in turn.
struct Totals {
  uint64_t bytes = 0;
  uint64_t guests = 0;  // That have any.
};
Totals* totals = nullptr;

}  // namespace

void CacheShare::prepare() {
  if (totals == nullptr) {
    totals = new (machine::host_memory::allocate(sizeof(Totals), MAP_SHARED)) Totals;
  }
}

// A guest may use what the others leave, and is sure of an equal part.
bool CacheShare::has_room_for(uint64_t more_bytes, uint64_t changed_bytes) const {
  const uint64_t wanted = bytes_ + more_bytes;
  const uint64_t guests = totals->guests + (bytes_ == 0 ? 1 : 0);
  const bool suits_worker = totals->bytes + more_bytes <= kWorkersBytes || wanted <= kWorkersBytes / guests;
  return wanted <= kLeastBytes || (suits_worker && (most_bytes_ == 0 || wanted + changed_bytes <= most_bytes_));
}

void CacheShare::change(uint64_t from_bytes, uint64_t to_bytes) {
  totals->guests -= bytes_ > 0 ? 1 : 0;
  totals->bytes += to_bytes - from_bytes;
  bytes_ += to_bytes - from_bytes;
  totals->guests += bytes_ > 0 ? 1 : 0;
}

}  // namespace simclock::kernel
