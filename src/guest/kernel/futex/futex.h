#pragma once

#include <cstdint>

#include "guest/kernel/core/thread.h"

namespace simclock::kernel {

// A futex word, as one thread sees it. Only that thread's address space need have the turn: one thread runs at a time,
// so a plain read and write are atomic.
class Futex {
 public:
  static Result<Futex> at(Thread& thread, UserPtr<uint32_t> word, bool is_private);

  bool operator==(const Futex& other) const { return key_ == other.key_; }
  [[nodiscard]] UserPtr<uint32_t> word() const { return word_; }

  // Puts the thread on the queue. Whoever wakes it takes it off.
  void enqueue(uint32_t bitset, FutexWish wish) const;
  // For a thread that is about to wait for this priority-inheritance lock, at once or after a move.
  void aim_at() const;
  // Tells those that wait for this lock which thread has it.
  void note_holder(Thread& holder) const;
  // The thread that has this lock, or null if it is free. If that has ended, the lock first goes to a waiter.
  [[nodiscard]] Result<Thread*> find_holder() const;
  // Each returns how many waiters it woke or moved. One that waits for a lock makes it fail.
  [[nodiscard]] Result<int> wake(int limit, uint32_t bitset = ~uint32_t{0}) const;
  [[nodiscard]] Result<int> requeue(const Futex& target, int limit) const;
  // For those that wish to be moved. If the lock is free, the first of them gets it.
  [[nodiscard]] Result<int> requeue_to_lock(const Futex& lock, int64_t limit) const;

  // Makes the first thread that waits for this priority-inheritance lock its owner, or else leaves the lock free.
  // `flags` stay set in the word.
  Status hand_over(uint32_t flags) const;

 private:
  Futex(Thread& thread, UserPtr<uint32_t> word, const FutexKey& key) : thread_(&thread), word_(word), key_(key) {}
  [[nodiscard]] FutexTable::Bucket& bucket() const { return thread_->kernel().futexes().bucket(key_); }
  // Null if there is none.
  [[nodiscard]] FutexWaiter* first_with(FutexWish wish) const;

  Thread* thread_;
  UserPtr<uint32_t> word_;
  FutexKey key_;
};

// Fails if the holder of a priority-inheritance lock is that thread, or waits for it through other such locks.
Status refuse_deadlock(Thread& waiter, const Thread* holder);

// Takes a waiting thread off its queue without waking it. Its next attempt looks at the word afresh.
void leave_futex_queue(Thread& thread);

// As a thread leaves its address space: releases the robust locks that it holds, and wakes whoever joins it.
void release_futexes(Thread& thread);

}  // namespace simclock::kernel
