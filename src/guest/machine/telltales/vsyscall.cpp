#include "guest/machine/telltales/vsyscall.h"

#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>

#include "base/error.h"

namespace simclock::machine {
namespace {

constexpr uint64_t kPage = 0xffffffffff600000;
constexpr uint64_t kEntrySpacing = 1024;
constexpr uint64_t kEntries = 3;
// As vdso.lds and vdso.sx place them.
constexpr uint64_t kStandInsInVdso = 0x1000;
constexpr uint64_t kStandInSpacing = 64;

}  // namespace

void trap_vsyscalls() {
  // It looks at the call's number first, so that Linux can tell that other calls always pass, and skips it for them.
  std::array<sock_filter, 8> filter{{
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_gettimeofday, 2, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_time, 1, 0),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, SYS_getcpu, 0, 3),
      BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, instruction_pointer) + sizeof(uint32_t)),
      BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kPage >> 32, 0, 1),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_TRAP),
      BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW),
  }};
  const sock_fprog program{filter.size(), filter.data()};
  // Without the flag, some hosts would take the filter as a reason to turn off speculation, which slows guests.
  if (prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, SECCOMP_FILTER_FLAG_SPEC_ALLOW, &program) != 0) {
    throw InputError("this host lacks seccomp filters, which keep its clock from guests");
  }
}

std::optional<uint64_t> vsyscall_stand_in(Slot slot, uint64_t address) {
  const uint64_t entry = (address - kPage) / kEntrySpacing;
  if (entry >= kEntries || address % kEntrySpacing != 0) {
    return std::nullopt;
  }
  return slot.vdso().start + kStandInsInVdso + entry * kStandInSpacing;
}

std::optional<uint64_t> vsyscall_served_at(Slot slot, uint64_t address) {
  const uint64_t entry = (address - slot.vdso().start - kStandInsInVdso) / kStandInSpacing;
  return entry < kEntries ? std::optional(kPage + entry * kEntrySpacing) : std::nullopt;
}

}  // namespace simclock::machine
