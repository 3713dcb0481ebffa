#pragma once

#include "base/error.h"
#include "guest/vm/init/protocol.h"

namespace simclock::vm {

inline constexpr unsigned kGuestUser = 1000;

void notify(const InitNotice& notice, ByteView bytes = {});

// Leaves this process in the root that programs see.
void set_up_files(const BootPlan& plan);
void set_up_network(const scenario::Guest& guest);
// Returns when the run is over, with every program gone.
void supervise(const scenario::Guest& guest);
void export_working_folder();

}  // namespace simclock::vm
