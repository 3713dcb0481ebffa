#pragma once

#include "guest/kernel/files/system/table_directory.h"

namespace simclock::kernel {

Table proc_table();     // /proc, without its processes.
Table process_table();  // /proc/PID and /proc/PID/task/TID, without `fd` and `task`.
Table sys_table();

}  // namespace simclock::kernel
