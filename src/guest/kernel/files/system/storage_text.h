#pragma once

// The files that tell of a guest's memory, its page cache and its disks. A figure that is not counted is left out.

#include <string>

#include "guest/kernel/files/system/table_directory.h"

namespace simclock::kernel {

std::string proc_meminfo(const Subject& about);
std::string proc_vmstat(const Subject& about);
std::string proc_diskstats(const Subject& about);
std::string proc_partitions(const Subject& about);
// Those of a disk's folder in /sys/block.
std::string block_name(const Subject& about);
std::string block_rotational(const Subject& about);
std::string block_event(const Subject& about);
std::string block_stat(const Subject& about);
std::string block_size(const Subject& about);
// Such as 254:16.
std::string device_number_text(size_t disk);

}  // namespace simclock::kernel
