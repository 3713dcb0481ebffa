#include <sys/syscall.h>

#include <bit>

#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/calls/source_wait.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/ipc/event_fd.h"
#include "guest/kernel/memory/call_inputs.h"
#include "guest/kernel/poll/wait_setup.h"
#include "guest/kernel/syscall_groups.h"
#include "guest/kernel/uring/operations.h"
#include "guest/kernel/uring/ring.h"
#include "guest/kernel/uring/ring_work.h"

namespace simclock::kernel {
namespace {

constexpr uint32_t kMostSubmissions = 32768;
// Several of these only let Linux do less, such as put off a completion.
constexpr uint32_t kSetupFlags = IORING_SETUP_IOPOLL | IORING_SETUP_SQPOLL | IORING_SETUP_SQ_AFF | IORING_SETUP_CQSIZE |
                                 IORING_SETUP_CLAMP | IORING_SETUP_ATTACH_WQ | IORING_SETUP_R_DISABLED |
                                 IORING_SETUP_SUBMIT_ALL | IORING_SETUP_COOP_TASKRUN | IORING_SETUP_TASKRUN_FLAG |
                                 IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
constexpr uint32_t kFeatures = IORING_FEAT_SQPOLL_NONFIXED | IORING_FEAT_SINGLE_MMAP | IORING_FEAT_NODROP |
                               IORING_FEAT_SUBMIT_STABLE | IORING_FEAT_RW_CUR_POS | IORING_FEAT_CUR_PERSONALITY |
                               IORING_FEAT_FAST_POLL | IORING_FEAT_POLL_32BITS | IORING_FEAT_EXT_ARG |
                               IORING_FEAT_NATIVE_WORKERS | IORING_FEAT_CQE_SKIP | IORING_FEAT_LINKED_FILE;

Result<uint32_t> queue_size(uint32_t asked, uint32_t most, uint32_t flags) {
  if (asked == 0 || (asked > most && (flags & IORING_SETUP_CLAMP) == 0)) {
    return Errno{EINVAL};
  }
  return std::bit_ceil(std::min(asked, most));
}

Status check_setup(Thread& thread, const io_uring_params& parameters) {
  const auto has = [&](uint32_t any) { return (parameters.flags & any) != 0; };
  if (has(IORING_SETUP_SQE128 | IORING_SETUP_CQE32)) {
    return refuse_on_ring(thread, "IORING_SETUP_SQE128 or IORING_SETUP_CQE32");
  }
  TRY(check_flags(parameters.flags, kSetupFlags));
  const bool puts_work_off = has(IORING_SETUP_COOP_TASKRUN | IORING_SETUP_DEFER_TASKRUN);
  const bool has_core =
      parameters.sq_thread_cpu < 64 && (thread.kernel().scheduler().all_cores() >> parameters.sq_thread_cpu & 1) != 0;
  if ((has(IORING_SETUP_SQ_AFF) && !(has(IORING_SETUP_SQPOLL) && has_core)) ||
      has(puts_work_off ? IORING_SETUP_SQPOLL : IORING_SETUP_TASKRUN_FLAG) ||
      (has(IORING_SETUP_DEFER_TASKRUN) && !has(IORING_SETUP_SINGLE_ISSUER))) {
    return Errno{EINVAL};
  }
  if (File* other = thread.descriptors().find(static_cast<int>(parameters.wq_fd));
      has(IORING_SETUP_ATTACH_WQ) && dynamic_cast<Ring*>(other) == nullptr) {
    return Errno{other == nullptr ? ENXIO : EINVAL};
  }
  return {};
}

void note_issuer(Ring& ring, const Thread& thread) {
  if ((ring.flags & (IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_R_DISABLED)) == IORING_SETUP_SINGLE_ISSUER) {
    ring.issuer = thread.tid();
  }
}

Status check_issuer(const Ring& ring, const Thread& thread) {
  return ring.issuer.value_or(thread.tid()) == thread.tid() ? Status{} : Errno{EEXIST};
}

SyscallResult sys_io_uring_setup(Thread& thread, uint32_t entries, UserPtr<io_uring_params> place) {
  io_uring_params parameters = TRY(place.read());
  const uint32_t flags = parameters.flags;
  TRY(check_setup(thread, parameters));
  const uint32_t submissions = TRY(queue_size(entries, kMostSubmissions, flags));
  const uint32_t completions = TRY(queue_size(
      (flags & IORING_SETUP_CQSIZE) != 0 ? parameters.cq_entries : 2 * submissions, 2 * kMostSubmissions, flags));
  if (completions < submissions || std::ranges::any_of(parameters.resv, std::identity{})) {
    return Errno{EINVAL};
  }
  const Credentials& who = thread.process().credentials;
  auto memory = thread.kernel().files().volume().new_memory_file("[io_uring]", who.file_uid, who.file_gid);
  auto ring = std::make_shared<Ring>(
      RingQueues(std::move(memory), submissions, completions, (flags & IORING_SETUP_SQPOLL) != 0), flags);
  note_issuer(*ring, thread);
  ring->queues.describe(parameters);
  parameters.features = kFeatures;
  TRY(place.write(parameters));
  return thread.add_file(std::move(ring), true);
}

// The call holds it, since a request may close its descriptor.
Result<Ring*> hold_ring(Thread& thread, int fd) {
  auto* ring = dynamic_cast<Ring*>(TRY(thread.file(fd)));
  return ring != nullptr ? Result<Ring*>(ring) : Errno{EOPNOTSUPP};
}

Status begin_waiting(Thread& thread, uint32_t flags, UserBytes argument, size_t size) {
  if ((flags & IORING_ENTER_EXT_ARG) == 0) {
    return use_signal_mask(thread, {argument.address}, size);
  }
  if (size != sizeof(io_uring_getevents_arg)) {
    return Errno{EINVAL};
  }
  const auto extended = TRY(UserPtr<io_uring_getevents_arg>{argument.address}.read());
  start_timeout(thread, TRY(read_timeout(UserPtr<timespec>{extended.ts})));
  return use_signal_mask(thread, {extended.sigmask}, extended.sigmask_sz);
}

// The call's progress is how many it has submitted, and its stage the ring's timeouts when it began to wait.
SyscallResult sys_io_uring_enter(Thread& thread, int fd, uint32_t to_submit, uint32_t least, uint32_t flags,
                                 UserBytes argument, size_t size) {
  TRY(check_flags(flags,
                  IORING_ENTER_GETEVENTS | IORING_ENTER_SQ_WAKEUP | IORING_ENTER_SQ_WAIT | IORING_ENTER_EXT_ARG));
  Ring& ring = *TRY(hold_ring(thread, fd));
  if ((ring.flags & IORING_SETUP_R_DISABLED) != 0) {
    return Errno{EBADFD};
  }
  CallState& call = thread.call;
  RingWork& work = RingWork::of(thread.process());
  if (!call.retried && thread.kernel().files().volume().file_memory().mapped.count() > 0) [[unlikely]] {
    ring.ask_for_inputs(thread, to_submit);
    call.source_due = inputs_read_by(thread);
  }
  if (awaits_source(thread) && call.source_due > thread.kernel().now()) {
    return thread.block(OnSignal::kIgnore);
  }
  if (std::exchange(call.source_due, kNever) != kNever || !call.retried) {
    call.stage = ring.timeouts;
    ring.queues.flush_overflow();
    const bool has_poller = (ring.flags & IORING_SETUP_SQPOLL) != 0;
    if ((to_submit > 0 && !has_poller) ||
        ((flags & IORING_ENTER_GETEVENTS) != 0 && (ring.flags & IORING_SETUP_DEFER_TASKRUN) != 0)) {
      TRY(check_issuer(ring, thread));
    }
    const uint32_t submitted = ring.submit(thread, has_poller ? UINT32_MAX : to_submit);
    call.progress = has_poller ? to_submit : submitted;
    work.run(thread);
    if (call.progress < to_submit || (flags & IORING_ENTER_GETEVENTS) == 0) {
      return call.progress;
    }
    if (const Status begun = begin_waiting(thread, flags, argument, size); !begun) {
      return call.progress > 0 ? SyscallResult(call.progress) : begun;
    }
  }
  ring.queues.flush_overflow();
  const uint32_t waiting = ring.queues.completions_waiting();
  const bool is_cut_short =
      call.stage != static_cast<uint32_t>(ring.timeouts) || thread.deadline_passed() || thread.signal_pending();
  if (waiting >= std::min(least, ring.queues.completion_capacity()) || (is_cut_short && waiting > 0)) {
    return call.progress;
  }
  if (thread.deadline_passed()) {
    return call.progress > 0 ? SyscallResult(call.progress) : Errno{ETIME};
  }
  thread.wait_on(ring.waiters, EPOLLIN);
  thread.wait_on(work.completion_waiters);
  call.on_stop = OnStop::kInterrupt;
  return thread.block(OnSignal::kInterrupt);
}

Status probe(UserPtr<io_uring_probe> place, uint32_t room) {
  const uint8_t count = std::min<uint32_t>(room, IORING_OP_LAST);
  TRY(place.write({.last_op = IORING_OP_LAST - 1, .ops_len = count}));
  const UserPtr<io_uring_probe_op> rows{place.address + sizeof(io_uring_probe)};
  for (uint8_t opcode = 0; opcode < count; ++opcode) {
    const uint16_t flags = find_operation(opcode) != nullptr ? IO_URING_OP_SUPPORTED : 0;
    TRY((rows + opcode).write({.op = opcode, .flags = flags}));
  }
  return {};
}

Status add_doorbell(Thread& thread, Ring& ring, UserPtr<int> descriptor, bool only_for_workers) {
  if (ring.doorbell) {
    return Errno{EBUSY};
  }
  ring.rings_only_for_workers = only_for_workers;
  ring.doorbell = std::dynamic_pointer_cast<EventFd>(TRY(thread.share_file(TRY(descriptor.read()))));
  return ring.doorbell ? Status{} : Errno{EINVAL};
}

template <class Registered>
Status unregister(Registered& registered) {
  if (registered.empty()) {
    return Errno{ENXIO};
  }
  registered.clear();
  return {};
}

SyscallResult sys_io_uring_register(Thread& thread, int fd, uint32_t opcode, UserBytes argument, uint32_t count) {
  Ring& ring = *TRY(hold_ring(thread, fd));
  TRY(check_issuer(ring, thread));
  const uint64_t address = argument.address;
  switch (opcode) {
    case IORING_REGISTER_BUFFERS:
      return ring.buffers.set_up(thread, {address}, count);
    case IORING_UNREGISTER_BUFFERS:
      return unregister(ring.buffers);
    case IORING_REGISTER_FILES:
      return address != 0 ? ring.files.set_up(thread, {address}, count) : Errno{EFAULT};
    case IORING_REGISTER_FILES2: {
      const auto files = TRY(UserPtr<io_uring_rsrc_register>{address}.read());
      return files.tags == 0 ? ring.files.set_up(thread, {files.data}, files.nr)
                             : refuse_on_ring(thread, "tagging files");
    }
    case IORING_UNREGISTER_FILES:
      return unregister(ring.files);
    case IORING_REGISTER_FILES_UPDATE: {
      const auto update = TRY(UserPtr<io_uring_rsrc_update>{address}.read());
      return ring.files.update(thread, update.offset, {update.data}, count);
    }
    case IORING_REGISTER_EVENTFD:
    case IORING_REGISTER_EVENTFD_ASYNC:
      return add_doorbell(thread, ring, {address}, opcode == IORING_REGISTER_EVENTFD_ASYNC);
    case IORING_UNREGISTER_EVENTFD:
      return std::exchange(ring.doorbell, nullptr) ? Status{} : Errno{ENXIO};
    case IORING_REGISTER_PROBE:
      return probe({address}, count);
    case IORING_REGISTER_ENABLE_RINGS: {
      const uint32_t before = std::exchange(ring.flags, ring.flags & ~IORING_SETUP_R_DISABLED);
      note_issuer(ring, thread);
      return before != ring.flags ? Status{} : Errno{EBADFD};
    }
    case IORING_REGISTER_PBUF_RING:
      return ring.provided.add_ring(thread, TRY(UserPtr<io_uring_buf_reg>{address}.read()));
    case IORING_UNREGISTER_PBUF_RING:
      return ring.provided.remove_ring(TRY(UserPtr<io_uring_buf_reg>{address}.read()).bgid);
    default:
      // A later one fails as it does on an older Linux.
      return opcode <= IORING_REGISTER_FILE_ALLOC_RANGE
                 ? refuse_on_ring(thread, "registration " + std::to_string(opcode))
                 : Errno{EINVAL};
  }
}

}  // namespace

void add_ring_syscalls(SyscallTable& table) {
  set_up_operations(table);
  table.add<sys_io_uring_setup>(SYS_io_uring_setup);
  table.add<sys_io_uring_enter>(SYS_io_uring_enter);
  table.add<sys_io_uring_register>(SYS_io_uring_register);
}

}  // namespace simclock::kernel
