// flock, and the lock commands of fcntl.

#include <sys/file.h>
#include <sys/syscall.h>

#include <set>

#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/tree/node_extras.h"

namespace simclock::kernel {
namespace {

// What a thread holds in place of the file while it waits for a lock, so that others can see what it waits for.
class LockRequest final : public File {
 public:
  LockRequest(std::shared_ptr<File> locked_file, LockSet& lock_set, const Lock& wanted)
      : File(O_PATH), file(std::move(locked_file)), locks(lock_set), lock(wanted) {}
  [[nodiscard]] std::string link_text() const override { return file->link_text(); }

  std::shared_ptr<File> file;
  LockSet& locks;
  Lock lock;
};

// Whether the process `holder` waits, through any number of others, for a lock of `asker`.
bool waits_for(ProcessTable& processes, int holder, int asker, std::set<int>& seen) {
  const Process* process = processes.find(holder);
  if (process == nullptr || !seen.insert(holder).second) {
    return false;
  }
  return std::ranges::any_of(process->threads(), [&](const Thread* thread) {
    const auto* request = dynamic_cast<const LockRequest*>(thread->call.file.get());
    const Lock* blocker = request != nullptr ? request->locks.conflict(request->lock) : nullptr;
    return blocker != nullptr && (blocker->owner.pid == asker || waits_for(processes, blocker->owner.pid, asker, seen));
  });
}

Result<int64_t> origin_of(File& file, int whence) {
  struct stat status {};
  switch (whence) {
    case SEEK_SET:
      return 0;
    case SEEK_CUR:
      if (const Result<int64_t> position = file.seek(0, SEEK_CUR)) {
        return position;
      }
      return 0;
    case SEEK_END:
      file.describe(status);
      return status.st_size;
    default:
      return Errno{EINVAL};
  }
}

Result<Lock> parse_lock(File& file, const LockOwner& owner, const struct flock& asked) {
  const __int128_t from = __int128_t{TRY(origin_of(file, asked.l_whence))} + asked.l_start;
  const __int128_t to = asked.l_len == 0 ? Lock::kNoEnd : from + asked.l_len;
  if (from >= Lock::kNoEnd || to > Lock::kNoEnd) {
    return Errno{EOVERFLOW};
  }
  const bool known_type = asked.l_type == F_RDLCK || asked.l_type == F_WRLCK || asked.l_type == F_UNLCK;
  if (from < 0 || to < 0 || !known_type || (owner.file != nullptr && asked.l_pid != 0)) {
    return Errno{EINVAL};
  }
  return Lock{owner, asked.l_type, static_cast<uint64_t>(std::min(from, to)),
              static_cast<uint64_t>(std::max(from, to))};
}

void describe_blocker(const Lock* blocker, struct flock& answer) {
  answer.l_type = static_cast<short>(blocker != nullptr ? blocker->type : F_UNLCK);
  if (blocker != nullptr) {
    answer.l_whence = SEEK_SET;
    answer.l_start = static_cast<off_t>(blocker->start);
    answer.l_len = blocker->end == Lock::kNoEnd ? 0 : static_cast<off_t>(blocker->end - blocker->start);
    answer.l_pid = blocker->owner.pid;
  }
}

// Adds the reason to wake, unless the lock is free or waiting for it would be a deadlock.
bool await_release(Thread& thread) {
  auto& request = static_cast<LockRequest&>(*thread.call.file);
  const int pid = request.lock.owner.pid;
  const Lock* blocker = request.locks.conflict(request.lock);
  if (std::set<int> seen;
      blocker == nullptr || (pid > 0 && waits_for(thread.kernel().processes(), blocker->owner.pid, pid, seen))) {
    return false;
  }
  thread.wait_on(request.locks.waiters);
  return true;
}

SyscallResult wait_for_lock(Thread& thread, int fd) {
  auto& request = static_cast<LockRequest&>(*thread.call.file);
  if (request.locks.conflict(request.lock) == nullptr) {
    // A process's locks go when it closes the file, so one that was closed meanwhile may not take any.
    if (request.lock.owner.pid > 0 && thread.descriptors().find(fd) != request.file.get()) {
      return Errno{EBADF};
    }
    request.locks.set(request.lock);
    return 0;
  }
  return await_release(thread) ? SyscallResult(thread.block(OnSignal::kRestart, await_release)) : Errno{EDEADLK};
}

SyscallResult sys_flock(Thread& thread, int fd, int operation) {
  if (thread.call.file) {
    return wait_for_lock(thread, fd);
  }
  if ((operation & LOCK_MAND) != 0) {
    return 0;  // Linux has dropped mandatory locks, and ignores the request.
  }
  const int kind = operation & ~LOCK_NB;
  if (kind != LOCK_SH && kind != LOCK_EX && kind != LOCK_UN) {
    return Errno{EINVAL};
  }
  std::shared_ptr<File> file = TRY(thread.share_file(fd));
  LockSet& locks = TRY(node_of_open_file(thread, fd))->extras().whole_file_locks;
  const Lock lock{{.file = file.get()}, kind == LOCK_SH ? F_RDLCK : kind == LOCK_EX ? F_WRLCK : F_UNLCK};
  if (locks.conflict(lock) == nullptr) {
    locks.set(lock);
    return 0;
  }
  locks.release(lock.owner);  // Linux drops the old lock before it waits for a stronger one.
  if ((operation & LOCK_NB) != 0) {
    return Errno{EWOULDBLOCK};
  }
  thread.call.file = std::make_shared<LockRequest>(std::move(file), locks, lock);
  return wait_for_lock(thread, fd);
}

}  // namespace

SyscallResult control_record_lock(Thread& thread, int fd, int command, UserPtr<struct flock> argument) {
  if (thread.call.file) {
    return wait_for_lock(thread, fd);
  }
  std::shared_ptr<File> file = TRY(thread.share_file(fd));
  struct flock asked = TRY(argument.read());
  const bool owned_by_file = command == F_OFD_GETLK || command == F_OFD_SETLK || command == F_OFD_SETLKW;
  const LockOwner owner = owned_by_file ? LockOwner{.file = file.get()} : LockOwner{.pid = thread.process().pid};
  const Lock lock = TRY(parse_lock(*file, owner, asked));
  LockSet& locks = TRY(node_of_open_file(thread, fd))->extras().record_locks;
  if (command == F_GETLK || command == F_OFD_GETLK) {
    describe_blocker(locks.conflict(lock), asked);
    return lock.type == F_UNLCK ? Errno{EINVAL} : argument.write(asked);
  }
  if ((lock.type == F_RDLCK && !file->open_for_reading()) || (lock.type == F_WRLCK && !file->open_for_writing())) {
    return Errno{EBADF};
  }
  if (locks.conflict(lock) == nullptr) {
    locks.set(lock);
    return 0;
  }
  if (command == F_SETLK || command == F_OFD_SETLK) {
    return Errno{EAGAIN};
  }
  thread.call.file = std::make_shared<LockRequest>(std::move(file), locks, lock);
  return wait_for_lock(thread, fd);
}

void add_lock_calls(SyscallTable& table) { table.add<sys_flock>(SYS_flock); }

}  // namespace simclock::kernel
