#pragma once

#include "base/error.h"
#include "base/file_descriptor.h"
#include "guest/vm/init/protocol.h"

namespace simclock::vm {

inline constexpr int kControlDescriptor = 3;
void notify(const InitNotice& notice, ByteView bytes = {});

// Where the files lie that a VM hands back. The paths are relative to `start`, which is outside the programs' root.
struct Leavings {
  FileDescriptor start;
  std::string tree;     // Its working folder is to be taken from the tree that has this root.
  std::string volumes;  // Likewise, its volumes.
};

void format_disk(const char* device);
// Leaves this process in the root that programs see.
Leavings set_up_files(const BootPlan& plan);
// For a container that starts again.
void renew_memory_mounts(const scenario::Guest& guest);
void set_up_network(const scenario::Guest& guest);
// Asks the worker for the next `corrupt` event, and carries it out.
void corrupt_files(const std::string& guest);
// Returns when the run is over, with every program gone.
void supervise(const BootPlan& plan);
// These are for a boot that runs no program.
FileDescriptor mount_bare_disk();
void write_kept_sectors();
Leavings mount_only_the_disk(const scenario::Guest& guest);
void export_files(const Leavings& leavings, const scenario::Guest& guest);

}  // namespace simclock::vm
