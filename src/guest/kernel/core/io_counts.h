#pragma once

#include <array>
#include <cstdint>

namespace simclock::kernel {

class Kernel;
class Thread;

// The lines of /proc/PID/io, in its order.
enum IoCount : uint8_t {
  kBytesRead,
  kBytesWritten,
  kReadCalls,
  kWriteCalls,
  kBytesFromDisk,
  kBytesToDisk,
  kBytesCancelled
};
using IoCounts = std::array<uint64_t, kBytesCancelled + 1>;

void count_io(Thread& thread, IoCount what, uint64_t amount = 1);
// For the thread whose step it is, if any.
void count_io(Kernel& kernel, IoCount what, uint64_t amount);

}  // namespace simclock::kernel
