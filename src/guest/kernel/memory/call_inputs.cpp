#include "guest/kernel/memory/call_inputs.h"

#include <fcntl.h>
#include <limits.h>
#include <linux/aio_abi.h>
#include <linux/futex.h>
#include <mqueue.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/poll.h>
#include <sys/sem.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <utime.h>

#include <algorithm>

#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/regular_file.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {
namespace {

// A signature does not say which pointers a call reads before it acts, and which it only fills in afterwards.
struct Input {
  static constexpr int kJustOne = -1;

  int call = 0;
  int argument = 0;
  uint32_t bytes = 0;    // Of each.
  int count = kJustOne;  // The argument that says how many there are.
  bool (*is_read)(const SyscallArguments&) = nullptr;
};

bool takes_lock(const SyscallArguments& arguments) {
  constexpr std::array kCommands{F_GETLK, F_SETLK, F_SETLKW, F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW};
  return std::ranges::count(kCommands, static_cast<int>(arguments[1])) > 0;
}

bool waits_on_futex(const SyscallArguments& arguments) {
  const int command = static_cast<int>(arguments[1]) & FUTEX_CMD_MASK;
  return command == FUTEX_WAIT || command == FUTEX_WAIT_BITSET;
}

bool creates_queue(const SyscallArguments& arguments) { return (arguments[1] & O_CREAT) != 0; }

// The older requests do not say in their numbers whether they read.
bool reads_argument(const SyscallArguments& arguments) {
  constexpr std::array<uint32_t, 9> kOld{FIONBIO,    FIOASYNC,  TCSETS,    TCSETSW,  TCSETSF,
                                         TIOCSWINSZ, TIOCSPGRP, FIOSETOWN, SIOCSPGRP};
  const auto request = static_cast<uint32_t>(arguments[1]);
  return (_IOC_DIR(request) & _IOC_WRITE) != 0 || std::ranges::count(kOld, request) > 0;
}

constexpr auto kInputs = std::to_array<Input>({
    {SYS_utime, 1, sizeof(utimbuf)},
    {SYS_utimes, 1, 2 * sizeof(timeval)},
    {SYS_futimesat, 2, 2 * sizeof(timeval)},
    {SYS_utimensat, 2, 2 * sizeof(timespec)},
    {SYS_setxattr, 2, 1, 3},
    {SYS_lsetxattr, 2, 1, 3},
    {SYS_fsetxattr, 2, 1, 3},
    {SYS_openat2, 2, 1, 3},
    {SYS_fcntl, 2, sizeof(flock), Input::kJustOne, takes_lock},
    {SYS_ioctl, 2, sizeof(int), Input::kJustOne, reads_argument},
    {SYS_readv, 1, sizeof(iovec), 2},
    {SYS_preadv, 1, sizeof(iovec), 2},
    {SYS_preadv2, 1, sizeof(iovec), 2},
    {SYS_writev, 1, sizeof(iovec), 2},
    {SYS_pwritev, 1, sizeof(iovec), 2},
    {SYS_pwritev2, 1, sizeof(iovec), 2},
    {SYS_vmsplice, 1, sizeof(iovec), 2},
    {SYS_sendfile, 2, sizeof(off_t)},
    {SYS_splice, 1, sizeof(off_t)},
    {SYS_splice, 3, sizeof(off_t)},
    {SYS_copy_file_range, 1, sizeof(off_t)},
    {SYS_copy_file_range, 3, sizeof(off_t)},
    {SYS_io_submit, 2, sizeof(void*), 1},
    {SYS_bind, 1, 1, 2},
    {SYS_connect, 1, 1, 2},
    {SYS_sendto, 4, 1, 5},
    {SYS_setsockopt, 3, 1, 4},
    {SYS_sendmsg, 1, sizeof(msghdr)},
    {SYS_recvmsg, 1, sizeof(msghdr)},
    {SYS_sendmmsg, 1, sizeof(mmsghdr), 2},
    {SYS_recvmmsg, 1, sizeof(mmsghdr)},
    {SYS_poll, 0, sizeof(pollfd), 1},
    {SYS_ppoll, 0, sizeof(pollfd), 1},
    {SYS_ppoll, 2, sizeof(timespec)},
    {SYS_select, 4, sizeof(timeval)},
    {SYS_pselect6, 4, sizeof(timespec)},
    {SYS_epoll_ctl, 3, sizeof(epoll_event)},
    {SYS_epoll_pwait2, 3, sizeof(timespec)},
    {SYS_futex, 0, sizeof(uint32_t), Input::kJustOne, waits_on_futex},
    {SYS_futex, 3, sizeof(timespec), Input::kJustOne, waits_on_futex},
    {SYS_nanosleep, 0, sizeof(timespec)},
    {SYS_clock_nanosleep, 2, sizeof(timespec)},
    {SYS_setitimer, 1, sizeof(itimerval)},
    {SYS_timer_settime, 2, sizeof(itimerspec)},
    {SYS_timerfd_settime, 2, sizeof(itimerspec)},
    {SYS_rt_sigaction, 1, sizeof(SignalAction)},
    {SYS_rt_sigprocmask, 1, sizeof(SignalSet)},
    {SYS_rt_sigsuspend, 0, sizeof(SignalSet)},
    {SYS_rt_sigtimedwait, 0, sizeof(SignalSet)},
    {SYS_rt_sigtimedwait, 2, sizeof(timespec)},
    {SYS_rt_sigqueueinfo, 2, sizeof(siginfo_t)},
    {SYS_rt_tgsigqueueinfo, 3, sizeof(siginfo_t)},
    {SYS_pidfd_send_signal, 2, sizeof(siginfo_t)},
    {SYS_semop, 1, sizeof(sembuf), 2},
    {SYS_semtimedop, 1, sizeof(sembuf), 2},
    {SYS_msgsnd, 1, 1, 2},
    {SYS_mq_open, 3, sizeof(mq_attr), Input::kJustOne, creates_queue},
    {SYS_mq_timedsend, 1, 1, 2},
    {SYS_clone3, 0, 1, 1},
    {SYS_setrlimit, 1, sizeof(rlimit)},
    {SYS_prlimit64, 2, sizeof(rlimit)},
    {SYS_sched_setaffinity, 2, 1, 1},
});

// Reading is what asks the disk. These give false if it fails.
class Asker {
 public:
  explicit Asker(const machine::AddressSpace& memory) : memory_(memory) {}

  [[nodiscard]] bool for_bytes(uint64_t address, uint64_t size) const {
    Bytes bytes(is_on_disk(address) ? std::min(size, kMostBytes) : 0);
    return static_cast<bool>(machine::copy_from_user(bytes, address));
  }
  [[nodiscard]] bool for_string(uint64_t address) const {
    return !is_on_disk(address) || !machine::read_user_string(address, PATH_MAX).is(EFAULT);
  }
  [[nodiscard]] bool for_strings(UserPtr<uint64_t> list) const {
    for (; list; list = list + 1) {
      if (const Result<uint64_t> string = list.read(); !string || *string == 0 || !for_string(*string)) {
        return string && *string == 0;
      }
    }
    return true;
  }
  // What a header that is about to be sent points at.
  [[nodiscard]] bool for_parts(UserPtr<msghdr> pointer) const {
    const auto part = [this](const void* start, uint64_t size) {
      return for_bytes(reinterpret_cast<uint64_t>(start), size);
    };
    const Result<msghdr> header = pointer.read();
    return !header ||
           (part(header->msg_name, header->msg_namelen) && part(header->msg_control, header->msg_controllen) &&
            part(header->msg_iov, header->msg_iovlen * sizeof(iovec)));
  }
  // AIO's requests, and the bytes that they write. The call itself finds which of them cannot be read.
  void for_requests(UserPtr<UserPtr<iocb>> list, int64_t count) const {
    for (; count > 0; --count, list = list + 1) {
      const Result<UserPtr<iocb>> pointer = list.read();
      const Result<iocb> block = pointer ? pointer->read() : pointer.error();
      if (!block) {
        return;
      }
      const int kind = block->aio_lio_opcode;
      const Result<UserBuffer> buffer = kind == IOCB_CMD_PREADV || kind == IOCB_CMD_PWRITEV
                                            ? UserBuffer::from_iovec({block->aio_buf}, block->aio_nbytes)
                                            : UserBuffer({block->aio_buf}, block->aio_nbytes);
      if (buffer && (kind == IOCB_CMD_PWRITE || kind == IOCB_CMD_PWRITEV)) {
        for (machine::Range rest : buffer->ranges(buffer->remaining())) {
          while (!rest.empty() && for_bytes(rest.start, rest.size())) {
            rest.start += kMostBytes;
          }
        }
      }
    }
  }

 private:
  static constexpr uint64_t kMostBytes = 64 * machine::kKiB;

  [[nodiscard]] bool is_on_disk(uint64_t address) const {
    const machine::Region* region = memory_.regions().find(address);
    return region != nullptr && region->file && region->protection != PROT_NONE &&
           RegularFile::reads_of(*region->file) != nullptr;
  }

  const machine::AddressSpace& memory_;
};

void ask_for_inputs(Thread& thread, const SyscallSignature& kinds, const SyscallArguments& arguments) {
  const machine::AddressSpace& memory = *thread.process().memory;
  const auto number = static_cast<int>(thread.context.registers.rax);
  const Asker ask(memory);
  uint8_t& unreadable = thread.call.unreadable_inputs.emplace();
  for (size_t index = 0; index < kinds.size(); ++index) {
    if ((kinds[index] == ArgumentKind::kString && !ask.for_string(arguments[index])) ||
        (kinds[index] == ArgumentKind::kStrings && !ask.for_strings({arguments[index]}))) {
      unreadable |= 1 << index;
    }
  }
  for (const Input& input : kInputs) {
    if (input.call != number || (input.is_read != nullptr && !input.is_read(arguments))) {
      continue;
    }
    const uint64_t address = arguments[input.argument];
    const uint64_t count = input.count == Input::kJustOne ? 1 : static_cast<uint32_t>(arguments[input.count]);
    // A count that is too large has an error of its own.
    if (!ask.for_bytes(address, std::min<uint64_t>(count, 1) * input.bytes) ||
        (number == SYS_sendmsg && !ask.for_parts({address}))) {
      unreadable |= 1 << input.argument;
    } else if (count > 1) {
      std::ignore = ask.for_bytes(address, count * input.bytes);
    }
  }
  if (number == SYS_io_submit && unreadable == 0) {
    ask.for_requests({arguments[2]}, static_cast<int64_t>(arguments[1]));
  }
  thread.call.source_due = inputs_read_by(thread);
}

}  // namespace

Instant inputs_read_by(const Thread& thread) {
  Instant due = Instant::min();
  for (const auto& loan : thread.process().memory->borrowed) {
    due = std::max(due, loan.fetched);
  }
  return due;
}

bool waits_for_inputs(Thread& thread, const SyscallSignature& kinds, SyscallArguments& arguments) {
  CallState& call = thread.call;
  if (call.retried || (!call.unreadable_inputs && thread.kernel().files().volume().file_memory().mapped.count() == 0))
      [[likely]] {
    return false;
  }
  if (!call.unreadable_inputs) {
    ask_for_inputs(thread, kinds, arguments);
  }
  if (call.source_due > thread.kernel().now()) {
    return true;
  }
  call.source_due = kNever;
  for (size_t index = 0; index < arguments.size(); ++index) {
    if ((*call.unreadable_inputs >> index & 1) != 0) {
      arguments[index] = machine::page_ceil(machine::kUserAddressLimit);
    }
  }
  return false;
}

}  // namespace simclock::kernel
