#pragma once

// What each kind of io_uring request does. Most are a system call, and use its handler.

#include <array>

#include "guest/kernel/uring/request.h"

namespace simclock::kernel {

struct Operation {
  enum Trait : uint8_t {
    kNeedsFile = 1,
    kSelectsBuffers = 2,
    kReadsPriority = 4,
    kOpensFile = 8,
    kTakesWorker = 16,
    kSuitsPolling = 32
  };

  // Like a system call's handler, it may block, and is then called again.
  SyscallResult (*attempt)(Thread&, RingRequest&) = nullptr;
  // If there is one, it checks the submission and keeps what that points at.
  Status (*prepare)(Thread&, RingRequest&) = nullptr;
  uint8_t traits = 0;

  [[nodiscard]] bool has(Trait trait) const { return (traits & trait) != 0; }
};
using Operations = std::array<Operation, IORING_OP_LAST>;

void set_up_operations(const SyscallTable& calls);
// Null if it is not supported.
const Operation* find_operation(uint8_t opcode);

// For what Linux 6.1 has and we lack.
Errno refuse_on_ring(Thread& thread, const std::string& what);

// For the files that define them.
void add_file_operations(Operations& table);
void add_transfer_operations(Operations& table);
void add_control_operations(Operations& table);

void charge_as_call(Thread& thread, int number);
SyscallResult make_call(Thread& thread, int number, const SyscallArguments& arguments);
// For a call that has opened a file: puts it among the registered files, if the request asks for that.
SyscallResult place_new_file(RingRequest& request, SyscallResult result);
// No exec closes a registered file, so a request may not ask for that.
Status check_flags_of_new_file(const RingRequest& request, uint64_t flags);

}  // namespace simclock::kernel
