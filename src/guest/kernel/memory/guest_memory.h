#pragma once

// The memory of a whole guest: the private pages that its processes have touched, and what its pipes and Unix
// sockets hold, against its `memory`.

#include <cstdint>

#include "guest/kernel/core/kernel.h"

namespace simclock::kernel {

[[nodiscard]] bool has_memory_limit(const Kernel& kernel);

// What programs are told, even if there is no limit.
[[nodiscard]] uint64_t total_memory(const Kernel& kernel);
[[nodiscard]] uint64_t used_memory(Kernel& kernel);

// While the guest is over its limit, kills the process that holds most, as Linux's OOM killer does.
void enforce_memory_limit(Kernel& kernel);

}  // namespace simclock::kernel
