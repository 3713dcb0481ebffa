#pragma once

#include <string>

#include "scenario/scenario.h"

namespace simclock::kernel {

// As /proc/PID/mounts and /proc/PID/mountinfo have them.
std::string mounts_text(const scenario::Guest& guest);
std::string mount_info_text(const scenario::Guest& guest);

}  // namespace simclock::kernel
