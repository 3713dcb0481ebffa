#pragma once

#include <array>
#include <cstdint>

namespace simclock::kernel {

class Kernel;
class Thread;

// The lines of /proc/PID/io, in its order, and one more.
enum IoCount : uint8_t {
  kBytesRead,
  kBytesWritten,
  kReadCalls,
  kWriteCalls,
  kBytesFromDisk,
  kBytesToDisk,
  kBytesCancelled,
  kMajorFaults,
};
using IoCounts = std::array<uint64_t, kMajorFaults + 1>;

IoCounts sum_of(const IoCounts& one, const IoCounts& other);

void count_io(Thread& thread, IoCount what, uint64_t amount = 1);
// For the thread whose step it is, if any.
void count_io(Kernel& kernel, IoCount what, uint64_t amount);

}  // namespace simclock::kernel
