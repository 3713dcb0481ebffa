#pragma once

#include <string>

#include "guest/kernel/files/tree/mount.h"
#include "scenario/scenario.h"

namespace simclock::kernel {

class Kernel;

// As in a VM, the guest's cgroup is mounted only if there is a quota. Runtimes look for their quota only where it is.
inline constexpr MountFacts kControlGroup{"cgroup2", "/sys/fs/cgroup", "cgroup2", CGROUP2_SUPER_MAGIC, 0, 21};
bool has_quota(Kernel& kernel);

// As /proc/PID/mounts and /proc/PID/mountinfo have them.
std::string mounts_text(const scenario::Guest& guest, bool has_quota);
std::string mount_info_text(const scenario::Guest& guest, bool has_quota);

}  // namespace simclock::kernel
