#pragma once

#include <string>

#include "scenario/scenario.h"

namespace simclock::kernel {

// As /proc/PID/mounts and /proc/PID/mountinfo have them.
// As in a VM, the guest's cgroup is listed only if there is a quota. Runtimes look for their quota only where it is.
std::string mounts_text(const scenario::Guest& guest, bool has_quota);
std::string mount_info_text(const scenario::Guest& guest, bool has_quota);

}  // namespace simclock::kernel
