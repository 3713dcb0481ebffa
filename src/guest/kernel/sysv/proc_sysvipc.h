#pragma once

#include <string>

// The files of /proc/sysvipc, in Linux's formats.

namespace simclock::kernel {

struct Subject;

std::string proc_sysvipc_msg(const Subject& about);
std::string proc_sysvipc_sem(const Subject& about);
std::string proc_sysvipc_shm(const Subject& about);

}  // namespace simclock::kernel
