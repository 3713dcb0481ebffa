#pragma once

// How an agent starts a worker: `simclock-worker NUMBER`, with these descriptors open. It then sends a Posting, and
// another after each order of the kind kLeavePlan.

#include <array>
#include <optional>
#include <string>

#include "base/fields.h"
#include "base/file_descriptor.h"

namespace simclock::engine {

enum WorkerDescriptor : int {
  kAgentSocket = 3,  // Orders one way and events the other, each a frame.
  kWorldFile,  // A job's scenario, folders and traced guests, until the first worker has made a CommonHeap of them.
  kTaskMemory,
  kSpoolMemory,
  kBlockMemory,
};

// A worker's place in a plan.
struct Posting {
  std::optional<uint32_t> worker;  // Without one, it gives up its guests and ends.
  uint32_t writer = 0;             // For the store of blocks. It is the same in all its postings.
  SIMCLOCK_FIELDS(worker, writer)
};

// These follow each Posting.
enum PlanDescriptor : size_t {
  kJobFile,  // An encoded HostJob, likewise until there is a CommonHeap.
  kExchangeMemory,
  kRelayBell,
  kPlanDescriptors,
};

void send_descriptors(const FileDescriptor& socket, const std::array<int, kPlanDescriptors>& descriptors);
std::array<FileDescriptor, kPlanDescriptors> receive_descriptors(const FileDescriptor& socket);

void write_frame(const FileDescriptor& socket, const std::string& frame);
// Throws at the end of the stream.
std::string read_frame(const FileDescriptor& socket);

}  // namespace simclock::engine
