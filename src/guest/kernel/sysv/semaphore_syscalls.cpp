#include <sys/syscall.h>

#include <algorithm>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/sysv/system_v.h"

namespace simclock::kernel {
namespace {

// Linux's defaults.
constexpr size_t kMaxSets = 32000;
constexpr size_t kMaxSetSize = 32000;
constexpr size_t kMaxOperations = 500;
constexpr seminfo kLimits{.semmap = kMaxSets * kMaxSetSize,
                          .semmni = kMaxSets,
                          .semmns = kMaxSets * kMaxSetSize,
                          .semmnu = kMaxSets * kMaxSetSize,
                          .semmsl = kMaxSetSize,
                          .semopm = kMaxOperations,
                          .semume = kMaxOperations,
                          .semusz = 20,
                          .semvmx = SemaphoreSet::kMaxValue,
                          .semaem = SemaphoreSet::kMaxValue};

ObjectTable<SemaphoreSet>& sets_of(Thread& thread) { return thread.kernel().system_v().semaphore_sets; }

Result<SemaphoreSet*> find_set(Thread& thread, int id, int access) { return sets_of(thread).find(thread, id, access); }

Result<int> create_set(Thread& thread, key_t key, size_t count, int flags) {
  if (count == 0 || sets_of(thread).by_id.size() >= kMaxSets) {
    return Errno{count == 0 ? EINVAL : ENOSPC};
  }
  auto& [id, set] = sets_of(thread).add(thread, key, flags, thread.kernel(), count);
  set.status.sem_nsems = count;
  set.status.sem_ctime = seconds_now(thread.kernel());
  return id;
}

SyscallResult sys_semget(Thread& thread, key_t key, uint32_t count, int flags) {
  if (count > kMaxSetSize) {
    return Errno{EINVAL};
  }
  const int id = TRY(sets_of(thread).get(thread, key, flags, [&] { return create_set(thread, key, count, flags); }));
  return count <= sets_of(thread).by_id.at(id).semaphores().size() ? SyscallResult{id} : Errno{EINVAL};
}

Result<SemaphoreSet::Operations> read_operations(UserPtr<sembuf> list, size_t count, const SemaphoreSet& set) {
  if (count == 0 || count > kMaxOperations) {
    return Errno{count == 0 ? EINVAL : E2BIG};
  }
  SemaphoreSet::Operations operations(count);
  for (size_t index = 0; index < count; ++index) {
    operations[index] = TRY((list + index).read());
    if (operations[index].sem_num >= set.semaphores().size()) {
      return Errno{EFBIG};
    }
  }
  return operations;
}

SyscallResult sys_semtimedop(Thread& thread, int id, UserPtr<sembuf> list, size_t count, UserPtr<timespec> timeout) {
  if (const std::optional<Status> outcome = SemaphoreSet::outcome(thread)) {
    return *outcome;
  }
  SemaphoreSet& set = *TRY(find_set(thread, id, 0));
  set.remove_sleeper(thread);
  const SemaphoreSet::Operations operations = TRY(read_operations(list, count, set));
  const bool alters = std::ranges::any_of(operations, [](const sembuf& operation) { return operation.sem_op != 0; });
  TRY(check_access(set.status.sem_perm, thread.process().credentials, alters ? kIpcWrite : kIpcRead));
  if (timeout && !thread.call.retried) {
    thread.call.deadline = thread.kernel().after(TRY(read_duration(timeout)));
  }
  const sembuf* blocker = TRY(set.try_operations(operations, thread.process().pid));
  if (blocker == nullptr) {
    set.serve_sleepers();
    return 0;
  }
  if (thread.deadline_passed()) {
    return Errno{EAGAIN};
  }
  if (!thread.signal_pending() && !thread.call.was_stopped) {
    set.add_sleeper(thread, operations, *blocker);
  }
  thread.call.on_stop = OnStop::kInterrupt;
  return thread.block(OnSignal::kInterrupt);
}

SyscallResult sys_semop(Thread& thread, int id, UserPtr<sembuf> list, size_t count) {
  return sys_semtimedop(thread, id, list, count, {});
}

SyscallResult read_one(const SemaphoreSet& set, uint32_t index, int command) {
  if (index >= set.semaphores().size()) {
    return Errno{EINVAL};
  }
  if (command == GETVAL || command == GETPID) {
    return command == GETVAL ? set.semaphores()[index].value : set.semaphores()[index].last_pid;
  }
  return set.count_sleepers(index, command == GETZCNT);
}

Status read_all(const SemaphoreSet& set, UserPtr<uint16_t> values) {
  for (size_t index = 0; index < set.semaphores().size(); ++index) {
    TRY((values + index).write(set.semaphores()[index].value));
  }
  return {};
}

Status set_values(SemaphoreSet& set, size_t first, const std::vector<int>& values, int pid) {
  if (first + values.size() > set.semaphores().size()) {
    return Errno{EINVAL};
  }
  if (std::ranges::any_of(values, [](int value) { return value < 0 || value > SemaphoreSet::kMaxValue; })) {
    return Errno{ERANGE};
  }
  for (size_t index = 0; index < values.size(); ++index) {
    set.set_value(first + index, values[index], pid);
  }
  set.serve_sleepers();
  return {};
}

Status set_all(SemaphoreSet& set, UserPtr<uint16_t> given, int pid) {
  std::vector<int> values(set.semaphores().size());
  for (size_t index = 0; index < values.size(); ++index) {
    values[index] = TRY((given + index).read());
  }
  return set_values(set, 0, values, pid);
}

Status change_set(Thread& thread, int id, int command, UserPtr<semid_ds> status) {
  SemaphoreSet& set = *TRY(sets_of(thread).find_owned(thread, id));
  if (command == IPC_SET) {
    change_permissions(set.status.sem_perm, TRY(status.read()).sem_perm);
    set.status.sem_ctime = seconds_now(thread.kernel());
  } else {
    set.fail_sleepers(Errno{EIDRM});
    sets_of(thread).by_id.erase(id);
  }
  return {};
}

// SEM_INFO puts what is in use in place of two limits that mean nothing.
seminfo usage_of(const ObjectTable<SemaphoreSet>& sets) {
  seminfo info = kLimits;
  info.semusz = static_cast<int>(sets.by_id.size());
  info.semaem = static_cast<int>(sets.total([](const semid_ds& each) { return each.sem_nsems; }));
  return info;
}

SyscallResult sys_semctl(Thread& thread, int id, uint32_t index, int command, uint64_t argument) {
  const int pid = thread.process().pid;
  switch (command) {
    case GETVAL:
    case GETPID:
    case GETNCNT:
    case GETZCNT:
      return read_one(*TRY(find_set(thread, id, kIpcRead)), index, command);
    case GETALL:
      return read_all(*TRY(find_set(thread, id, kIpcRead)), {argument});
    case IPC_INFO:
    case SEM_INFO:
      return sets_of(thread).report_info(argument, command == SEM_INFO ? usage_of(sets_of(thread)) : kLimits);
    case IPC_STAT:
    case SEM_STAT:
    case SEM_STAT_ANY:
      return sets_of(thread).report_status(thread, id, command, argument, command == SEM_STAT_ANY);
    case SETVAL:
      return set_values(*TRY(find_set(thread, id, kIpcWrite)), index, {static_cast<int>(argument)}, pid);
    case SETALL:
      return set_all(*TRY(find_set(thread, id, kIpcWrite)), {argument}, pid);
    case IPC_SET:
    case IPC_RMID:
      return change_set(thread, id, command, {argument});
    default:
      return Errno{EINVAL};
  }
}

}  // namespace

void add_semaphore_syscalls(SyscallTable& table) {
  table.add<sys_semget>(SYS_semget);
  table.add<sys_semop>(SYS_semop);
  table.add<sys_semtimedop>(SYS_semtimedop);
  table.add<sys_semctl>(SYS_semctl);
}

}  // namespace simclock::kernel
