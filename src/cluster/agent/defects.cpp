#include "cluster/agent/defects.h"

#include <sys/personality.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <fstream>

#include "cluster/agent/machine.h"
#include "cpu/features.h"

namespace simclock::cluster {
namespace {

// 0 if this Linux has no such setting.
int sysctl_at(const char* path) {
  int value = 0;
  std::ifstream(path) >> value;
  return value;
}

// A personality is the calling thread's own.
bool may_fix_addresses() {
  const int usual = personality(0xffffffff);
  return usual >= 0 && personality(usual | ADDR_NO_RANDOMIZE) >= 0 && personality(usual) >= 0;
}

}  // namespace

std::optional<std::string> find_defect() {
  if (prctl(PR_SET_SYSCALL_USER_DISPATCH, PR_SYS_DISPATCH_OFF, 0, 0, 0) != 0) {
    return "its kernel lacks Syscall User Dispatch, which came with Linux 5.11";
  }
  if (access(kept_worker_program().c_str(), X_OK) != 0) {
    return "it cannot run " + worker_program().string();
  }
  return cpu::find_defect();
}

std::optional<std::string> find_defect_for_vms() {
  constexpr int kGetMdwe = 66, kDeniesExecution = 1, kNoMemfdRuns = 2;
  if (!may_fix_addresses()) {
    return "it refuses personality(ADDR_NO_RANDOMIZE), without which VMs do not repeat";
  }
  if (prctl(kGetMdwe, 0, 0, 0, 0) == kDeniesExecution) {
    return "its agent may not make memory executable (MemoryDenyWriteExecute), which VMs need";
  }
  if (sysctl_at("/proc/sys/vm/memfd_noexec") == kNoMemfdRuns) {
    return "its vm.memfd_noexec forbids running a VM's kernel; set it to 0 or 1, or use process guests";
  }
  return std::nullopt;
}

}  // namespace simclock::cluster
