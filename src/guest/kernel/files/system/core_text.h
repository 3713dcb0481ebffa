#pragma once

// What /proc and /sys say of a guest's cores.

#include <cstdint>
#include <string>

#include "guest/kernel/files/system/table_directory.h"

namespace simclock::kernel {

std::string proc_cpuinfo(const Subject& about);
std::string proc_loadavg(const Subject& about);
std::string proc_stat(const Subject& about);
std::string proc_uptime(const Subject& about);

// Linux's two ways of writing a set of cores: "0d" on a guest of eight, and "0,2-3".
std::string core_mask(Kernel& kernel, uint64_t cores);
std::string core_list(uint64_t cores);

}  // namespace simclock::kernel
