#pragma once

// An image, by the name under which it lies in the bundle as one large file. What these give points into the worker's
// memory, so a guest may not keep it.

#include <string>

#include "guest/kernel/files/storage/host_file.h"
#include "rootfs/index.h"

namespace simclock::kernel {

// A worker reads and checks each index once.
rootfs::Index image_index_of(const std::string& name);
HostFile file_in_image_of(const std::string& name, const rootfs::Entry& entry);

}  // namespace simclock::kernel
