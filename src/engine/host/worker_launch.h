#pragma once

// How an agent starts a worker: `simclock-worker NUMBER`, with these descriptors open.

#include <string>

#include "base/file_descriptor.h"

namespace simclock::engine {

enum WorkerDescriptor : int {
  kAgentSocket = 3,  // Orders one way and events the other, each a frame.
  kJobFile,          // An encoded HostJob, until the first worker has made a CommonHeap of it.
  kExchangeMemory,
  kRelayBell,
  kTaskMemory,
  kSpoolMemory,
  kBlockMemory,
};

void write_frame(const FileDescriptor& socket, const std::string& frame);
// Throws at the end of the stream.
std::string read_frame(const FileDescriptor& socket);

}  // namespace simclock::engine
