#pragma once

// A guest's image, which lies in the bundle as one large file. What these give points into the worker's memory, so a
// guest may not keep it.

#include "base/packet.h"
#include "guest/kernel/files/storage/host_file.h"
#include "rootfs/index.h"

namespace simclock::kernel {

// A worker reads and checks each index once.
rootfs::Index image_index_of(GuestId guest);
HostFile file_in_image_of(GuestId guest, const rootfs::Entry& entry);

}  // namespace simclock::kernel
