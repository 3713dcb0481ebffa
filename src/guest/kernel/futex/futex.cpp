#include "guest/kernel/futex/futex.h"

#include <linux/futex.h>
#include <sys/mman.h>

#include <algorithm>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

// The low bit of a pointer in a robust list marks a priority-inheritance lock.
constexpr uint64_t kInheritsPriority = 1;

struct RobustHead {
  uint64_t first;
  int64_t word_offset;
  uint64_t being_changed;
};

Status release_robust_lock(Thread& owner, uint64_t entry, int64_t word_offset) {
  const Futex futex = TRY(Futex::at(owner, {(entry & ~kInheritsPriority) + word_offset}, false));
  const uint32_t value = TRY(futex.word().read());
  const uint32_t holder = value & FUTEX_TID_MASK;
  if (holder == static_cast<uint32_t>(owner.tid())) {
    if ((entry & kInheritsPriority) != 0) {
      return futex.hand_over(FUTEX_OWNER_DIED);
    }
    TRY(futex.word().write((value & FUTEX_WAITERS) | FUTEX_OWNER_DIED));
    TRY(futex.wake(1));
  } else if (holder == 0 && (entry & kInheritsPriority) == 0) {
    // It died between unlocking and waking.
    TRY(futex.wake(1));
  }
  return {};
}

Status release_robust_locks(Thread& thread) {
  const RobustHead head = TRY(UserPtr<RobustHead>{thread.robust_list}.read());
  uint64_t entry = head.first;
  for (int count = 0; (entry & ~kInheritsPriority) != thread.robust_list && count < ROBUST_LIST_LIMIT; ++count) {
    const uint64_t next = TRY(UserPtr<uint64_t>{entry & ~kInheritsPriority}.read());
    if (entry != head.being_changed) {
      TRY(release_robust_lock(thread, entry, head.word_offset));
    }
    entry = next;
  }
  return head.being_changed != 0 ? release_robust_lock(thread, head.being_changed, head.word_offset) : Status{};
}

// They pass such a lock on themselves, since only they know where its word is.
void wake_those_held_up_by(Thread& thread) {
  for (FutexTable::Bucket& bucket : thread.kernel().futexes().buckets()) {
    for (FutexWaiter& waiter : bucket) {
      if (waiter.wish == FutexWish::kLock && waiter.holder == thread.tid()) {
        waiter.holder = 0;
        waiter.thread.wake();
      }
    }
  }
}

Status wake_joiner(Thread& thread) {
  const Futex futex = TRY(Futex::at(thread, thread.clear_tid_at.as<uint32_t>(), false));
  TRY(futex.word().write(0));
  TRY(futex.wake(1));
  return {};
}

}  // namespace

Result<Futex> Futex::at(Thread& thread, UserPtr<uint32_t> word, bool is_private) {
  if (word.address % sizeof(uint32_t) != 0) {
    return Errno{EINVAL};
  }
  const machine::AddressSpace& space = *thread.process().memory;
  if (word.address >= machine::kUserAddressLimit) {
    return Errno{EFAULT};
  }
  if (!is_private) {
    // Linux needs the page to name the word, and no one could ever change anonymous memory that is read-only.
    const machine::Region* region = space.regions().find(word.address);
    if (region == nullptr || region->protection == PROT_NONE ||
        (!region->file && (region->protection & PROT_WRITE) == 0)) {
      return Errno{EFAULT};
    }
    if (const RegularFile* file = region->file ? RegularFile::behind(*region->file) : nullptr;
        file != nullptr && file->bytes_within(region->offsets_of({word.address, word.address + 1}).start, 1) == 0) {
      return Errno{EFAULT};
    }
    if (const std::optional<machine::SharedWord> shared = space.shared_word(word.address)) {
      return Futex(thread, word, {.object = shared->object, .offset = shared->offset});
    }
  }
  return Futex(thread, word, {.space = &space, .offset = word.address, .is_private = is_private});
}

void Futex::enqueue(uint32_t bitset, FutexWish wish) const {
  FutexWaiter& waiter = thread_->futex;
  waiter.key = key_;
  waiter.bitset = bitset;
  waiter.wish = wish;
  bucket().push_back(waiter);
}

void Futex::aim_at() const {
  thread_->futex.lock_key = key_;
  thread_->futex.lock_address = word_.address;
}

void Futex::note_holder(Thread& holder) const {
  holder.futex.has_held_up_others = true;
  for (FutexWaiter& waiter : bucket()) {
    waiter.holder = waiter.key == key_ ? holder.tid() : waiter.holder;
  }
}

Result<Thread*> Futex::find_holder() const {
  const FutexWaiter* const heir = first_with(FutexWish::kLock);
  if (heir != nullptr && heir->holder == 0) {
    TRY(hand_over(FUTEX_OWNER_DIED));
  }
  const int tid = static_cast<int>(TRY(word_.read()) & FUTEX_TID_MASK);
  Thread* const holder = thread_->kernel().processes().find_thread(tid);
  return tid == 0 || holder != nullptr ? Result<Thread*>{holder} : Errno{ESRCH};
}

Result<int> Futex::wake(int limit, uint32_t bitset) const {
  FutexTable::Bucket& waiters = bucket();
  int woken = 0;
  for (auto next = waiters.begin(); next != waiters.end() && woken < limit;) {
    FutexWaiter& waiter = *next++;
    if (waiter.key == key_ && waiter.wish != FutexWish::kWake) {
      return Errno{EINVAL};
    }
    if (waiter.key == key_ && (waiter.bitset & bitset) != 0) {
      waiter.unlink();
      waiter.thread.wake();
      ++woken;
    }
  }
  return woken;
}

Result<int> Futex::requeue(const Futex& target, int limit) const {
  FutexTable::Bucket& waiters = bucket();
  FutexTable::Bucket moving;
  int moved = 0;
  bool refused = false;
  for (auto next = waiters.begin(); next != waiters.end() && moved < limit && !refused;) {
    FutexWaiter& waiter = *next++;
    refused = waiter.key == key_ && waiter.wish != FutexWish::kWake;
    if (waiter.key == key_ && !refused) {
      waiter.unlink();
      waiter.key = target.key_;
      moving.push_back(waiter);
      ++moved;
    }
  }
  target.bucket().splice(target.bucket().end(), moving);
  return refused ? Errno{EINVAL} : Result<int>{moved};
}

FutexWaiter* Futex::first_with(FutexWish wish) const {
  const auto first = std::ranges::find_if(
      bucket(), [&](const FutexWaiter& waiter) { return waiter.key == key_ && waiter.wish == wish; });
  return first != bucket().end() ? &*first : nullptr;
}

Result<int> Futex::requeue_to_lock(const Futex& lock, int64_t limit) const {
  if (key_ == lock.key_ || first_with(FutexWish::kWake) != nullptr || first_with(FutexWish::kLock) != nullptr) {
    return Errno{EINVAL};
  }
  int moved = 0;
  for (FutexWaiter* waiter = nullptr; moved < limit && (waiter = first_with(FutexWish::kMove)) != nullptr; ++moved) {
    if (waiter->lock_key != lock.key_) {
      return Errno{EINVAL};
    }
    Thread* const holder = TRY(lock.find_holder());
    TRY(refuse_deadlock(waiter->thread, holder));
    const uint32_t value = TRY(lock.word_.read());
    TRY(lock.word_.write(value | FUTEX_WAITERS));
    waiter->unlink();
    waiter->key = lock.key_;
    waiter->wish = FutexWish::kLock;
    lock.bucket().push_back(*waiter);
    if (holder != nullptr) {
      lock.note_holder(*holder);
    } else {
      TRY(lock.hand_over(value & FUTEX_OWNER_DIED));
      if (limit == 1 && lock.first_with(FutexWish::kLock) == nullptr) {
        TRY(lock.word_.write(waiter->thread.tid() | (value & FUTEX_OWNER_DIED)));
      }
    }
  }
  return moved;
}

Status Futex::hand_over(uint32_t flags) const {
  FutexWaiter* const heir = first_with(FutexWish::kLock);
  if (heir == nullptr) {
    return word_.write(flags);
  }
  TRY(word_.write(heir->thread.tid() | FUTEX_WAITERS | flags));
  heir->thread.wake();
  heir->unlink();
  note_holder(heir->thread);
  return {};
}

Status refuse_deadlock(Thread& waiter, const Thread* holder) {
  constexpr int kLongestChain = 1024;  // Linux's max_lock_depth.
  for (int length = 0; holder != nullptr && holder != &waiter && length <= kLongestChain; ++length) {
    const bool waits = holder->futex.is_linked() && holder->futex.wish == FutexWish::kLock;
    holder = waits ? waiter.kernel().processes().find_thread(holder->futex.holder) : nullptr;
  }
  return holder == nullptr ? Status{} : Errno{EDEADLK};
}

void release_futexes(Thread& thread) {
  thread.futex.unlink();
  // As on Linux, a bad pointer just ends the work.
  if (thread.robust_list != 0) {
    std::ignore = release_robust_locks(thread);
  }
  if (thread.futex.has_held_up_others) {
    wake_those_held_up_by(thread);
  }
  if (thread.clear_tid_at) {
    std::ignore = wake_joiner(thread);
  }
  thread.robust_list = 0;
  thread.clear_tid_at = {};
}

}  // namespace simclock::kernel
