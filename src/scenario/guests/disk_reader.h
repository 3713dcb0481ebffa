#pragma once

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

inline constexpr Duration kWritebackOfVm = 30s;
inline constexpr const char* kWritebackOfVmIsFixed =
    "Linux writes back by itself after about 30s, so a guest of kind: vm cannot have a shorter disk.writeback; set "
    "the sysctls vm.dirty_expire_centisecs and vm.dirty_writeback_centisecs instead";

// Changes those of the disk's settings that the field gives.
void read_disk(const Field& field, Disk& disk);

}  // namespace simclock::scenario
