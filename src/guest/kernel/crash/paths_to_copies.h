#pragma once

#include <map>
#include <string>

#include "guest/kernel/files/storage/contents.h"

namespace simclock::kernel {

class Process;

// gdb opens a library by the path that a core file gives, if the machine where it runs has any file there. For a
// library of an image that is the wrong one. So this changes those paths in `core` to lead to the copies beside it,
// whose names are given by the guest's paths.
void point_to_copies(const Process& process, const std::map<std::string, std::string>& copies, Contents& core);

}  // namespace simclock::kernel
