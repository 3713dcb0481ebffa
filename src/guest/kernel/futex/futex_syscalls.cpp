#include <linux/futex.h>
#include <sys/syscall.h>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/futex/futex.h"
#include "guest/kernel/syscall_groups.h"

namespace simclock::kernel {
namespace {

// The call's stage while the thread is on a queue, and once a waker has taken it off.
constexpr uint32_t kQueued = 1;

// Waits for the thread to be taken off its futex's queue.
SyscallResult await_wake(Thread& thread, OnSignal on_signal) {
  if (!thread.futex.is_linked()) {
    return 0;
  }
  if (thread.deadline_passed()) {
    thread.futex.unlink();
    return Errno{ETIMEDOUT};
  }
  if (thread.signal_pending()) {
    leave_futex_queue(thread);
  }
  return thread.block(on_signal);
}

SyscallResult wait(Thread& thread, const Futex& futex, uint32_t expected, uint32_t bitset,
                   FutexWish wish = FutexWish::kWake) {
  if (bitset == 0) {
    return Errno{EINVAL};
  }
  if (TRY(futex.word().read()) != expected) {
    return Errno{EAGAIN};
  }
  futex.enqueue(bitset, wish);
  thread.call.stage = kQueued;
  const OnSignal usual = thread.call.deadline == kNever ? OnSignal::kRestart : OnSignal::kInterrupt;
  return await_wake(thread, wish == FutexWish::kMove ? OnSignal::kAlwaysRestart : usual);
}

// A signal makes it wait afresh, unless it has been moved: then the wake-up is used up, and it ends without the lock.
SyscallResult wait_to_be_moved(Thread& thread, const Futex& futex, uint32_t expected, const Futex& lock) {
  if (futex == lock) {
    return Errno{EINVAL};
  }
  lock.aim_at();
  const bool was_moved = thread.call.retried && thread.futex.wish == FutexWish::kLock;
  return was_moved ? Errno{EAGAIN} : wait(thread, futex, expected, FUTEX_BITSET_MATCH_ANY, FutexWish::kMove);
}

SyscallResult lock(Thread& thread, const Futex& futex, bool may_wait) {
  Thread* const holder = TRY(futex.find_holder());
  const uint32_t value = TRY(futex.word().read());
  if (holder == nullptr) {
    return futex.word().write(thread.tid() | (value & FUTEX_OWNER_DIED));
  }
  if (holder == &thread) {
    return Errno{EDEADLK};
  }
  if (!may_wait) {
    return Errno{EAGAIN};
  }
  TRY(futex.word().write(value | FUTEX_WAITERS));
  TRY(refuse_deadlock(thread, holder));
  futex.enqueue(FUTEX_BITSET_MATCH_ANY, FutexWish::kLock);
  futex.aim_at();
  futex.note_holder(*holder);
  thread.call.stage = kQueued;
  return await_wake(thread, OnSignal::kAlwaysRestart);
}

SyscallResult unlock(Thread& thread, const Futex& futex) {
  const uint32_t holder = TRY(futex.word().read()) & FUTEX_TID_MASK;
  return holder == static_cast<uint32_t>(thread.tid()) ? futex.hand_over(0) : Errno{EPERM};
}

SyscallResult requeue(const Futex& futex, const Futex& target, int wakes, int moves) {
  if (wakes < 0 || moves < 0) {
    return Errno{EINVAL};
  }
  const int woken = TRY(futex.wake(wakes));
  return woken + TRY(futex.requeue(target, moves));
}

SyscallResult requeue_to_lock(const Futex& futex, const Futex& lock, int wakes, int moves) {
  if (wakes != 1 || moves < 0) {
    return Errno{EINVAL};
  }
  return TRY(futex.requeue_to_lock(lock, int64_t{moves} + 1));
}

Result<uint32_t> apply_operation(uint32_t encoded, uint32_t value) {
  auto operand = static_cast<uint32_t>(static_cast<int32_t>(encoded << 8) >> 20);
  if (((encoded >> 28) & FUTEX_OP_OPARG_SHIFT) != 0) {
    operand = 1U << (operand & 31);
  }
  const std::array results{operand, value + operand, value | operand, value & ~operand, value ^ operand};
  const uint32_t operation = (encoded >> 28) & 7;
  return operation < results.size() ? Result<uint32_t>{results[operation]} : Errno{ENOSYS};
}

Result<bool> apply_comparison(uint32_t encoded, int32_t value) {
  const int32_t other = static_cast<int32_t>(encoded << 20) >> 20;
  const std::array results{value == other, value != other,  (value < other),
                           value <= other, (value > other), value >= other};
  const uint32_t comparison = (encoded >> 24) & 15;
  return comparison < results.size() ? Result<bool>{results[comparison]} : Errno{ENOSYS};
}

// Linux wakes one waiter even when it is asked for none.
int at_least_one(uint64_t count) { return std::max(static_cast<int>(count), 1); }

SyscallResult wake_and_operate(const Futex& first, int first_wakes, const Futex& second, int second_wakes,
                               uint32_t encoded) {
  const uint32_t old = TRY(second.word().read());
  const uint32_t changed = TRY(apply_operation(encoded, old));
  TRY(second.word().write(changed));
  const bool wakes_second = TRY(apply_comparison(encoded, static_cast<int32_t>(old)));
  const int woken = TRY(first.wake(first_wakes));
  return wakes_second ? woken + TRY(second.wake(second_wakes)) : woken;
}

SyscallResult use_two_futexes(Thread& thread, int command, const Futex& first, uint32_t value, uint64_t value2,
                              const Futex& second, uint32_t value3) {
  if ((command == FUTEX_CMP_REQUEUE || command == FUTEX_CMP_REQUEUE_PI) && TRY(first.word().read()) != value3) {
    return Errno{EAGAIN};
  }
  switch (command) {
    case FUTEX_WAKE_OP:
      return wake_and_operate(first, at_least_one(value), second, at_least_one(value2), value3);
    case FUTEX_WAIT_REQUEUE_PI:
      return wait_to_be_moved(thread, first, value, second);
    case FUTEX_CMP_REQUEUE_PI:
      return requeue_to_lock(first, second, static_cast<int>(value), static_cast<int>(value2));
    default:
      return requeue(first, second, static_cast<int>(value), static_cast<int>(value2));
  }
}

Status set_deadline(Thread& thread, int operation, UserPtr<timespec> timeout) {
  const int command = operation & FUTEX_CMD_MASK;
  const bool waits = command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET || command == FUTEX_LOCK_PI ||
                     command == FUTEX_LOCK_PI2 || command == FUTEX_WAIT_REQUEUE_PI;
  if (waits && timeout && !thread.call.retried) {
    const Duration time = TRY(read_duration(timeout));
    const bool realtime = (operation & FUTEX_CLOCK_REALTIME) != 0 || command == FUTEX_LOCK_PI;
    Kernel& kernel = thread.kernel();
    thread.call.deadline_base = realtime && command != FUTEX_WAIT ? TimeBase::kRealtime : TimeBase::kMonotonic;
    thread.call.deadline = command == FUTEX_WAIT
                               ? kernel.after(time)
                               : kernel.when_clock_reads(realtime ? CLOCK_REALTIME : CLOCK_MONOTONIC, time);
  }
  return {};
}

// `value2` is a timeout's address for the commands that wait, and a count for the others.
SyscallResult sys_futex(Thread& thread, UserPtr<uint32_t> word, int operation, uint32_t value, uint64_t value2,
                        UserPtr<uint32_t> second_word, uint32_t value3) {
  const int command = operation & FUTEX_CMD_MASK;
  const bool is_private = (operation & FUTEX_PRIVATE_FLAG) != 0;
  TRY(set_deadline(thread, operation, {value2}));
  if ((operation & FUTEX_CLOCK_REALTIME) != 0 && command != FUTEX_WAIT_BITSET && command != FUTEX_WAIT_REQUEUE_PI &&
      command != FUTEX_LOCK_PI2) {
    return Errno{ENOSYS};
  }
  // A thread that is on a queue no longer needs the word, which may have been unmapped.
  if (thread.call.stage == kQueued) {
    if (const FutexWaiter& waiter = thread.futex;
        waiter.is_linked() && waiter.wish == FutexWish::kLock && waiter.holder == 0) [[unlikely]] {
      TRY(TRY(Futex::at(thread, {waiter.lock_address}, is_private)).hand_over(FUTEX_OWNER_DIED));
    }
    const SyscallResult waited = await_wake(thread, thread.on_signal());
    // What a signal does to a wait to be moved is decided below.
    if (command != FUTEX_WAIT_REQUEUE_PI || thread.call.stage == kQueued) {
      return waited;
    }
  }
  const Futex futex = TRY(Futex::at(thread, word, is_private));
  switch (command) {
    case FUTEX_WAIT:
      return wait(thread, futex, value, FUTEX_BITSET_MATCH_ANY);
    case FUTEX_WAIT_BITSET:
      return wait(thread, futex, value, value3);
    case FUTEX_WAKE:
      return TRY(futex.wake(at_least_one(value)));
    case FUTEX_WAKE_BITSET:
      return value3 == 0 ? SyscallResult{Errno{EINVAL}} : TRY(futex.wake(at_least_one(value), value3));
    case FUTEX_LOCK_PI:
    case FUTEX_LOCK_PI2:
    case FUTEX_TRYLOCK_PI:
      return lock(thread, futex, command != FUTEX_TRYLOCK_PI);
    case FUTEX_UNLOCK_PI:
      return unlock(thread, futex);
    case FUTEX_REQUEUE:
    case FUTEX_CMP_REQUEUE:
    case FUTEX_WAKE_OP:
    case FUTEX_WAIT_REQUEUE_PI:
    case FUTEX_CMP_REQUEUE_PI:
      return use_two_futexes(thread, command, futex, value, value2, TRY(Futex::at(thread, second_word, is_private)),
                             value3);
    default:
      return Errno{ENOSYS};
  }
}

SyscallResult sys_set_robust_list(Thread& thread, UserPtr<robust_list_head> head, size_t size) {
  if (size != sizeof(robust_list_head)) {
    return Errno{EINVAL};
  }
  thread.robust_list = head.address;
  return 0;
}

SyscallResult sys_get_robust_list(Thread& thread, int tid, UserPtr<uint64_t> head, UserPtr<size_t> size) {
  const Thread* target = tid == 0 ? &thread : thread.kernel().processes().find_thread(tid);
  if (target == nullptr) {
    return Errno{tid == kInitPid ? EPERM : ESRCH};
  }
  TRY(size.write(sizeof(robust_list_head)));
  return head.write(target->robust_list);
}

SyscallResult sys_set_tid_address(Thread& thread, UserPtr<int32_t> address) {
  thread.clear_tid_at = address;
  return thread.tid();
}

}  // namespace

void leave_futex_queue(Thread& thread) {
  if (thread.futex.is_linked()) {
    thread.futex.unlink();
    thread.call.stage = 0;
  }
}

void add_futex_syscalls(SyscallTable& table) {
  table.add<sys_futex>(SYS_futex);
  table.add<sys_set_robust_list>(SYS_set_robust_list);
  table.add<sys_get_robust_list>(SYS_get_robust_list);
  table.add<sys_set_tid_address>(SYS_set_tid_address);
}

}  // namespace simclock::kernel
