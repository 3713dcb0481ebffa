#pragma once

#include <array>
#include <vector>

#include "scenario/document/field.h"
#include "scenario/scenario.h"

namespace simclock::scenario {

inline constexpr Duration kWritebackOfVm = 30s;
inline constexpr const char* kWritebackOfVmIsFixed =
    "Linux writes back by itself after about 30s, so a guest of kind: vm cannot have a shorter disk.writeback; set "
    "the sysctls vm.dirty_expire_centisecs and vm.dirty_writeback_centisecs instead";
inline constexpr const char* kWritebackOfVmIsForAllDisks =
    "a guest of kind: vm has one `writeback` for all its disks, under `disk`";

// The settings that `like` stands for.
inline constexpr auto kKeysOfLike = std::to_array<const char*>({"fsync", "bandwidth", "latency", "iops", "seek"});

// Changes those of the disk's settings that the field gives.
void read_disk(const Field& field, Disk& disk);

// A guest's `disks`, all but where their folders are.
std::vector<NamedDisk> read_named_disks(const Field& guest);

// Gives its disks a VM's usual size, and refuses what a VM cannot have. All else of the guest has been read.
void fit_disks_to_vm(const Field& field, Guest& guest);

}  // namespace simclock::scenario
