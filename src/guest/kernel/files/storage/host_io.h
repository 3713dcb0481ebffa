#pragma once

// Reads and writes on the host. A failure here is the host's and not the guest's: shown to the guest, it would change
// the run's result. So it ends the worker, and the run can be repeated elsewhere.

#include <cstdint>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/worker_exit.h"

namespace simclock::kernel {

// How much is moved at once through a buffer on the stack.
inline constexpr size_t kChunkBytes = 64 << 10;

[[noreturn]] void end_worker(std::string_view cause, WorkerExit status = WorkerExit::kHostFailed);
// Rather than give guests a second version of the file.
[[noreturn]] void end_worker_for_changed(const std::string& path);
// Names errno as the cause.
[[noreturn]] void host_failed(std::string_view doing, std::string_view path);

// Each gives false, with errno set, unless it moved every byte.
[[nodiscard]] bool read_exactly(int descriptor, uint64_t offset, MutableByteView bytes);
[[nodiscard]] bool write_exactly(int descriptor, uint64_t offset, ByteView bytes);
// The same, but what lies past the file's end reads as zeros.
[[nodiscard]] bool read_padded(int descriptor, uint64_t offset, MutableByteView bytes);

}  // namespace simclock::kernel
