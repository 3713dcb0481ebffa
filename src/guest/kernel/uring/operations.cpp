#include "guest/kernel/uring/operations.h"

#include "guest/kernel/core/call_prices.h"
#include "guest/kernel/uring/ring.h"

namespace simclock::kernel {
namespace {

// Like the table of calls, these are the same in every worker, and constant once guests exist.
constinit Operations operations;
constinit const SyscallTable* syscalls = nullptr;

}  // namespace

void set_up_operations(const SyscallTable& calls) {
  syscalls = &calls;
  add_file_operations(operations);
  add_transfer_operations(operations);
  add_control_operations(operations);
  for (const int opcode : {IORING_OP_NOP, IORING_OP_READ, IORING_OP_READV, IORING_OP_READ_FIXED, IORING_OP_WRITE,
                           IORING_OP_WRITEV, IORING_OP_WRITE_FIXED, IORING_OP_FILES_UPDATE, IORING_OP_PROVIDE_BUFFERS,
                           IORING_OP_REMOVE_BUFFERS, IORING_OP_MSG_RING}) {
    operations[opcode].traits |= Operation::kSuitsPolling;
  }
}

const Operation* find_operation(uint8_t opcode) {
  return opcode < operations.size() && operations[opcode].attempt != nullptr ? &operations[opcode] : nullptr;
}

Errno refuse_on_ring(Thread& thread, const std::string& what) {
  thread.kernel().warn("io_uring: " + what + " is not supported");
  return Errno{EINVAL};
}

void charge_as_call(Thread& thread, int number) {
  // Its submission has paid what entering the kernel would have.
  if (Kernel& kernel = thread.kernel(); !thread.call.retried) {
    kernel.charge(std::max(kernel.cost_of(price_of_call(number)) - kernel.cost_of(&scenario::Profile::call), 0ns));
  }
}

SyscallResult make_call(Thread& thread, int number, const SyscallArguments& arguments) {
  charge_as_call(thread, number);
  return syscalls->find(number)(thread, arguments);
}

Status check_flags_of_new_file(const RingRequest& request, uint64_t flags) {
  return request.entry.file_index != 0 && (flags & O_CLOEXEC) != 0 ? Errno{EINVAL} : Status{};
}

SyscallResult place_new_file(RingRequest& request, SyscallResult result) {
  return request.opened_file ? request.ring.files.install(request.entry.file_index, std::move(request.opened_file))
                             : result;
}

}  // namespace simclock::kernel
