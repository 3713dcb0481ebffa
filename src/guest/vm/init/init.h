#pragma once

#include "base/error.h"
#include "guest/vm/init/protocol.h"

namespace simclock::vm {

inline constexpr int kControlDescriptor = 3;
void notify(const InitNotice& notice, ByteView bytes = {});

// Leaves this process in the root that programs see.
void set_up_files(const BootPlan& plan);
void set_up_network(const scenario::Guest& guest);
// Asks the worker for the next `corrupt` event, and carries it out.
void corrupt_files(const std::string& guest);
// Returns when the run is over, with every program gone.
void supervise(const BootPlan& plan);
// For a boot that runs no program. Returns the path of the working folder.
std::string mount_only_the_disk();
void export_folder(const std::string& path);

}  // namespace simclock::vm
