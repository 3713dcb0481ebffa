#pragma once

#include <memory>

#include "base/packet.h"
#include "guest/guest.h"

namespace simclock::guest {

// Where in the bundle the hosts find the guest kernel.
inline constexpr const char* kBundledVmKernel = ".vm-kernel";

std::unique_ptr<Guest> start_vm_guest(GuestId id, uint32_t slot);
std::unique_ptr<Guest> restore_vm_guest(uint32_t slot, ByteSource& image);

}  // namespace simclock::guest
