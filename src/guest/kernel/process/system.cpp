// What a process can learn of the whole guest.

#include <sys/random.h>
#include <sys/syscall.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>

#include <climits>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/memory/guest_memory.h"
#include "guest/kernel/process/process_syscalls.h"

namespace simclock::kernel {
namespace {

template <size_t Size>
void fill(char (&field)[Size], std::string_view text) {
  text.copy(field, Size - 1);
}

SyscallResult sys_uname(Thread& thread, UserPtr<utsname> result) {
  utsname names{};
  fill(names.sysname, "Linux");
  fill(names.nodename, thread.kernel().hostname);
  fill(names.release, kKernelRelease);
  fill(names.version, kKernelVersion);
  fill(names.machine, "x86_64");
  fill(names.domainname, "(none)");
  return result.write(names);
}

SyscallResult sys_sethostname(Thread& thread, UserBytes text, uint32_t length) {
  if (!thread.process().credentials.has(CAP_SYS_ADMIN)) {
    return Errno{EPERM};
  }
  if (length > HOST_NAME_MAX) {
    return Errno{EINVAL};
  }
  Bytes name(length);
  TRY(machine::copy_from_user(name, text.address));
  thread.kernel().hostname = as_text(name);
  return 0;
}

SyscallResult sys_sysinfo(Thread& thread, UserPtr<struct sysinfo> result) {
  struct sysinfo info;
  std::memset(&info, 0, sizeof info);
  info.uptime = std::chrono::ceil<std::chrono::seconds>(thread.kernel().monotonic()).count();
  std::ranges::transform(thread.kernel().scheduler().load_averages(thread.kernel().now()), info.loads,
                         [](uint64_t load) { return load << (SI_LOAD_SHIFT - LoadAverage::kFractionBits); });
  const MemoryShares memory = share_out_memory(thread.kernel());
  info.totalram = memory.total;
  info.freeram = memory.free;
  info.sharedram = memory.in_memory_files;
  info.procs = static_cast<uint16_t>(thread.kernel().processes().thread_count());
  info.mem_unit = 1;
  return result.write(info);
}

SyscallResult sys_getrandom(Thread& thread, UserPtr<void*> buffer, size_t size, uint32_t flags) {
  if ((flags & ~(GRND_NONBLOCK | GRND_RANDOM | GRND_INSECURE)) != 0) {
    return Errno{EINVAL};
  }
  size = std::min<size_t>(size, INT_MAX);
  std::array<uint8_t, 256> chunk;
  for (size_t done = 0; done < size; done += chunk.size()) {
    const MutableByteView part = std::span{chunk}.first(std::min(chunk.size(), size - done));
    thread.kernel().random().fill(part);
    if (!machine::copy_to_user(buffer.address + done, part)) {
      return done > 0 ? SyscallResult{static_cast<int64_t>(done)} : Errno{EFAULT};
    }
  }
  return static_cast<int64_t>(size);
}

}  // namespace

void add_system_syscalls(SyscallTable& table) {
  table.add<sys_uname>(SYS_uname);
  table.add<sys_sethostname>(SYS_sethostname);
  table.add<sys_sysinfo>(SYS_sysinfo);
  table.add<sys_getrandom>(SYS_getrandom);
  // Many kernels are built without these, so programs try them and do without. They deserve no warning.
  for (const int number :
       {SYS_rseq, SYS_landlock_create_ruleset, SYS_perf_event_open, SYS_userfaultfd, SYS_kcmp, SYS_keyctl}) {
    table.add<sys_fail<ENOSYS>>(number);
  }
  // A guest is like a container with no privilege over its machine.
  for (const int number : {SYS_syslog, SYS_reboot, SYS_swapon, SYS_swapoff, SYS_acct, SYS_init_module, SYS_finit_module,
                           SYS_delete_module, SYS_iopl, SYS_ioperm, SYS_bpf}) {
    table.add<sys_fail<EPERM>>(number);
  }
}

}  // namespace simclock::kernel
