#pragma once

#include <sys/ipc.h>

#include <algorithm>
#include <map>

#include "guest/kernel/core/thread.h"
#include "guest/kernel/sysv/permissions.h"

namespace simclock::kernel {

// A guest's System V objects of one kind. An Object has `status`, and `permissions()` within that.
template <class Object>
class ObjectTable {
 public:
  Result<Object*> find(Thread& asker, int id, int access) {
    const auto found = by_id.find(id);
    if (found == by_id.end()) {
      return Errno{EINVAL};
    }
    TRY(check_access(found->second.permissions(), asker.process().credentials, access));
    return &found->second;
  }

  Result<Object*> find_owned(Thread& asker, int id) {
    Object* object = TRY(find(asker, id, 0));
    TRY(check_ownership(object->permissions(), asker.process().credentials));
    return object;
  }

  // The id for msgget, semget or shmget. `create` is called if there has to be a new object.
  template <class Create>
  Result<int> get(Thread& asker, key_t key, int flags, Create create) {
    const auto found = std::ranges::find(by_id, key, [](auto& entry) { return entry.second.permissions().__key; });
    if (key == IPC_PRIVATE || found == by_id.end()) {
      return key == IPC_PRIVATE || (flags & IPC_CREAT) != 0 ? create() : Errno{ENOENT};
    }
    TRY(check_reopening(found->second.permissions(), asker.process().credentials, flags));
    return found->first;
  }

  template <class... Arguments>
  std::pair<const int, Object>& add(Thread& creator, key_t key, int flags, Arguments&&... arguments) {
    auto& entry = *by_id.try_emplace(next_id_++, std::forward<Arguments>(arguments)...).first;
    set_up_permissions(entry.second.permissions(), creator.process().credentials, key, flags);
    return entry;
  }

  // How ipcs lists objects: an _INFO command gives the highest index, and a _STAT command the object there. Here an
  // object's index is its id.
  template <class Info>
  SyscallResult report_info(uint64_t address, const Info& info) const {
    TRY(UserPtr<Info>{address}.write(info));
    return by_id.empty() ? 0 : by_id.rbegin()->first;
  }

  // The _STAT_ANY commands need no permission.
  SyscallResult report_status(Thread& asker, int id, int command, uint64_t address, bool to_anyone) {
    TRY(UserPtr<decltype(Object::status)>{address}.write(TRY(find(asker, id, to_anyone ? 0 : kIpcRead))->status));
    return command == IPC_STAT ? 0 : id;
  }

  // The sum of something over all the objects.
  template <class Measure>
  [[nodiscard]] uint64_t total(Measure measure) const {
    uint64_t sum = 0;
    for (const auto& [id, object] : by_id) {
      sum += measure(object.status);
    }
    return sum;
  }

  std::map<int, Object> by_id;

 private:
  int next_id_ = 0;
};

// The time as the objects' records hold it.
inline time_t seconds_now(Kernel& kernel) { return kernel.realtime() / 1s; }

}  // namespace simclock::kernel
