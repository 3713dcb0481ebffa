// Linux's own asynchronous I/O, as libaio uses it.

#include <sys/mman.h>
#include <sys/syscall.h>

#include "guest/kernel/files/async_io.h"
#include "guest/kernel/files/calls/calls.h"
#include "guest/kernel/files/calls/source_wait.h"
#include "guest/kernel/ipc/event_fd.h"
#include "guest/kernel/poll/wait_setup.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

using Request = AsyncIoContext::Request;

constexpr uint32_t kMostEvents = 65536;
constexpr size_t kLargestRing = 256 << 20;
// Linux gives a context more room than was asked for, and programs have come to count on it.
constexpr uint32_t kLeastCapacity = 128;

Result<AsyncIoContext*> find_context(Thread& thread, aio_context_t id) {
  AsyncIoContexts* contexts = thread.process().async_io.get();
  if (contexts == nullptr || !contexts->by_id.contains(id)) {
    return Errno{EINVAL};
  }
  return &contexts->by_id.find(id)->second;
}

// The id is the address of a ring of events. Ours stays blank, which tells libaio to ask the kernel for them.
SyscallResult sys_io_setup(Thread& thread, uint32_t events, UserPtr<aio_context_t> result) {
  if (TRY(result.read()) != 0 || events == 0 || events > kLargestRing / sizeof(io_event) / 2) {
    return Errno{EINVAL};
  }
  if (events > kMostEvents) {
    return Errno{EAGAIN};
  }
  Process& process = thread.process();
  const uint64_t ring = TRY(process.memory->map(
      {.length = machine::kPageSize, .protection = PROT_READ | PROT_WRITE, .flags = MAP_PRIVATE | MAP_ANONYMOUS}));
  if (!process.async_io) {
    process.async_io = std::make_shared<AsyncIoContexts>();
  }
  process.async_io->by_id.try_emplace(ring, thread.kernel(), std::max(2 * events, kLeastCapacity));
  return result.write(ring);
}

SyscallResult sys_io_destroy(Thread& thread, aio_context_t id) {
  if (AsyncIoContext& context = *TRY(find_context(thread, id)); context.is_at_disk()) {
    thread.wait_on(context.waiters);
    return thread.block(OnSignal::kIgnore);
  }
  thread.process().async_io->by_id.erase(id);
  return thread.process().memory->unmap(id, machine::kPageSize);
}

bool is_write(const iocb& block) {
  return block.aio_lio_opcode == IOCB_CMD_PWRITE || block.aio_lio_opcode == IOCB_CMD_PWRITEV;
}

Result<GuestDiskWait> start_transfer(Thread& thread, File& file, const iocb& block, io_event& event) {
  const bool writes = is_write(block);
  const bool vectored = block.aio_lio_opcode == IOCB_CMD_PREADV || block.aio_lio_opcode == IOCB_CMD_PWRITEV;
  if (!(writes ? file.open_for_writing() : file.open_for_reading())) {
    return Errno{EBADF};
  }
  if (!file.has_offsets()) {
    thread.kernel().warn("io_submit: pipes, sockets and terminals are not supported");
    return Errno{EINVAL};
  }
  if (block.aio_offset < 0) {
    return Errno{EINVAL};
  }
  TRY(check_transfer_flags(block.aio_rw_flags));
  UserBuffer buffer = vectored ? TRY(UserBuffer::from_iovec({block.aio_buf}, block.aio_nbytes))
                               : UserBuffer({block.aio_buf}, block.aio_nbytes);
  OpenRegularFile* open = on_disk(file);
  if (open != nullptr && !writes && (block.aio_rw_flags & RWF_NOWAIT) != 0) {
    if (const Status checked = open->check_read_without_waiting(block.aio_offset, buffer); !checked) {
      event.res = -checked.error().code;
      return GuestDiskWait{};
    }
  }
  const size_t size = buffer.remaining();
  const Result<size_t> count = writes ? write_with_flags(thread, file, buffer, block.aio_offset, block.aio_rw_flags)
                                      : file.read_at(thread, buffer, block.aio_offset);
  event.res = SyscallResult(count).value();
  thread.kernel().charge_for_copy(count ? *count : 0);
  if (open == nullptr || !count) {
    return GuestDiskWait{};
  }
  return writes ? GuestDiskWait::after_write(*open, block.aio_rw_flags)
                : GuestDiskWait{open->begin_read(block.aio_offset, size)};
}

Result<GuestDiskWait> start(Thread& thread, File& file, const iocb& block, io_event& event) {
  switch (block.aio_lio_opcode) {
    case IOCB_CMD_PREAD:
    case IOCB_CMD_PWRITE:
    case IOCB_CMD_PREADV:
    case IOCB_CMD_PWRITEV:
      return start_transfer(thread, file, block, event);
    case IOCB_CMD_FSYNC:
    case IOCB_CMD_FDSYNC:
      if (Node* node = node_to_sync(file)) {
        return GuestDiskWait::for_sync(
            *node, &file,
            block.aio_lio_opcode == IOCB_CMD_FSYNC ? GuestDiskWait::Synced::kAll : GuestDiskWait::Synced::kData);
      }
      return Errno{EINVAL};
    case IOCB_CMD_POLL:
      thread.kernel().warn("io_submit: IOCB_CMD_POLL is not supported");
      [[fallthrough]];
    default:
      return Errno{EINVAL};
  }
}

SyscallResult submit(Thread& thread, AsyncIoContext& context, UserPtr<UserPtr<iocb>> entry) {
  const UserPtr<iocb> pointer = TRY(entry.read());
  const iocb block = TRY(pointer.read());
  if (context.full()) {
    return Errno{EAGAIN};
  }
  const std::shared_ptr<File> file = TRY(thread.descriptors().share_current(static_cast<int>(block.aio_fildes)));
  Request request{.event = {.data = block.aio_data, .obj = pointer.address}};
  if ((block.aio_flags & IOCB_FLAG_RESFD) != 0) {
    request.doorbell =
        std::dynamic_pointer_cast<EventFd>(TRY(thread.descriptors().share_current(static_cast<int>(block.aio_resfd))));
    if (!request.doorbell) {
      return Errno{EINVAL};
    }
  }
  if (is_write(block) && waits_for_turn(thread, file->node())) {
    return thread.block(OnSignal::kIgnore);
  }
  request.wait = TRY(start(thread, *file, block, request.event));
  context.start(std::move(request));
  return 0;
}

SyscallResult sys_io_submit(Thread& thread, aio_context_t id, int64_t count, UserPtr<UserPtr<iocb>> list) {
  AsyncIoContext& context = *TRY(find_context(thread, id));
  if (count < 0) {
    return Errno{EINVAL};
  }
  for (int64_t& index = thread.call.progress; index < count; ++index) {
    if (const SyscallResult submitted = submit(thread, context, list + index); submitted.blocked()) {
      return submitted;
    } else if (submitted.value() < 0) {
      return index > 0 ? SyscallResult(index) : submitted;
    }
  }
  return count;
}

SyscallResult sys_io_getevents(Thread& thread, aio_context_t id, int64_t least, int64_t most, UserPtr<io_event> events,
                               UserPtr<timespec> timeout) {
  AsyncIoContext& context = *TRY(find_context(thread, id));
  if (least < 0 || least > most) {
    return Errno{EINVAL};
  }
  if (timeout && !thread.call.retried) {
    thread.call.deadline = thread.kernel().after(TRY(read_duration(timeout)));
  }
  int64_t& taken = thread.call.progress;
  for (; taken < most && !context.completed.empty(); ++taken) {
    if (!(events + taken).write(context.completed.front())) {
      return taken > 0 ? SyscallResult(taken) : Errno{EFAULT};
    }
    context.completed.pop_front();
  }
  if (taken >= least || thread.deadline_passed()) {
    return taken;
  }
  thread.wait_on(context.waiters);
  thread.call.on_stop = OnStop::kInterrupt;
  return thread.block(OnSignal::kInterrupt);
}

SyscallResult sys_io_pgetevents(Thread& thread, aio_context_t id, int64_t least, int64_t most, UserPtr<io_event> events,
                                UserPtr<timespec> timeout, UserPtr<SignalMaskArgument> signals) {
  const SignalMaskArgument argument = signals ? TRY(signals.read()) : SignalMaskArgument{};
  TRY(use_signal_mask(thread, argument.mask, argument.size));
  return sys_io_getevents(thread, id, least, most, events, timeout);
}

}  // namespace

void add_async_io_calls(SyscallTable& table) {
  table.add<sys_io_setup>(SYS_io_setup);
  table.add<sys_io_destroy>(SYS_io_destroy);
  table.add<sys_io_submit>(SYS_io_submit);
  table.add<sys_io_getevents>(SYS_io_getevents);
  table.add<sys_io_pgetevents>(SYS_io_pgetevents);
  table.add<sys_fail<EINVAL>>(SYS_io_cancel);  // As on Linux, a request to a file cannot be taken back.
}

}  // namespace simclock::kernel
