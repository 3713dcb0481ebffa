#pragma once

// Who may use a System V object.

#include <sys/ipc.h>

#include "base/result.h"
#include "guest/kernel/core/process.h"

namespace simclock::kernel {

inline constexpr int kIpcRead = 4;
inline constexpr int kIpcWrite = 2;

// `flags` are those of shmget or semget.
void set_up_permissions(ipc_perm& permissions, const Credentials& creator, key_t key, int flags);
// For shmget or semget of an object that exists.
Status check_reopening(const ipc_perm& permissions, const Credentials& who, int flags);
Status check_access(const ipc_perm& permissions, const Credentials& who, int wanted);
Status check_ownership(const ipc_perm& permissions, const Credentials& who);
// IPC_SET.
void change_permissions(ipc_perm& permissions, const ipc_perm& wanted);

}  // namespace simclock::kernel
