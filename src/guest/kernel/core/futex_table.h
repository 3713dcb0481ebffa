#pragma once

#include <array>
#include <boost/intrusive/list.hpp>
#include <cstdint>
#include <span>

#include "base/hash.h"

namespace simclock::kernel {

class Thread;

// Names a futex word: in one address space, or in a shared object.
struct FutexKey {
  const void* space = nullptr;  // Only ever compared for equality.
  uint64_t object = 0;
  uint64_t offset = 0;
  bool is_private = false;  // Even in private memory, the two kinds of operation never meet.

  bool operator==(const FutexKey&) const = default;
};

// A wake-up; to be handed a priority-inheritance lock; or to be moved to the queue for one.
enum class FutexWish : uint8_t { kWake, kLock, kMove };

struct FutexWaiter : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
  explicit FutexWaiter(Thread& owner) : thread(owner) {}

  Thread& thread;
  FutexKey key;
  uint32_t bitset = 0;
  FutexWish wish = FutexWish::kWake;
  // Unless it wishes only to be woken: the lock that it is to get, as the table and as its own process name it.
  FutexKey lock_key;
  uint64_t lock_address = 0;
  int holder = 0;  // Of the lock that it is queued for. 0 once that thread has ended without handing it on.
  // Whether any thread has ever waited for a lock that this one held.
  bool has_held_up_others = false;
};

// Threads that wait on futexes, oldest first.
class FutexTable {
 public:
  using Bucket = boost::intrusive::list<FutexWaiter, boost::intrusive::constant_time_size<false>>;

  Bucket& bucket(const FutexKey& key) { return buckets_[mix64(key.offset) % buckets_.size()]; }
  std::span<Bucket> buckets() { return buckets_; }

 private:
  std::array<Bucket, 64> buckets_;
};

}  // namespace simclock::kernel
