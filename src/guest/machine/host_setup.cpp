// Readies a worker's process to hold guests.

#include <sys/personality.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <string>

#include "base/error.h"
#include "guest/machine/cpu/host_cpu.h"
#include "guest/machine/cpu/traps.h"
#include "guest/machine/machine.h"
#include "guest/machine/memory/host_memory.h"
#include "guest/machine/observers/working_set.h"
#include "guest/machine/processes/spawning.h"
#include "guest/machine/translation/emitter.h"

namespace simclock::machine {

namespace {

// Containers often forbid a change of personality. With the most randomisation, one start in four leaves the way clear.
bool may_draw_addresses_again() {
  constexpr const char* kDraws = "SIMCLOCK_ADDRESS_DRAWS";
  constexpr int kMostDraws = 100;
  const char* earlier = std::getenv(kDraws);
  const int draws = earlier != nullptr ? std::atoi(earlier) : 0;
  return draws < kMostDraws && setenv(kDraws, std::to_string(draws + 1).c_str(), 1) == 0;
}

}  // namespace

void ensure_fixed_layout(char** argv) {
  // The host puts mappings below the room that it keeps for the stack.
  constexpr rlim_t kLargestWorkerStack = kGiB;
  rlimit stack{};
  getrlimit(RLIMIT_STACK, &stack);
  const int persona = personality(0xffffffff);
  const int wanted = (persona | ADDR_NO_RANDOMIZE) & ~ADDR_COMPAT_LAYOUT;
  const bool has_new_persona = persona != wanted && personality(wanted) >= 0;
  if (stack.rlim_cur <= kLargestWorkerStack && !has_new_persona &&
      !(persona != wanted && host_memory::is_in_guests_way() && may_draw_addresses_again())) {
    // Linux has named it after the link by which it was started, since an upgrade may have removed its file.
    prctl(PR_SET_NAME, basename(argv[0]));
    return;
  }
  stack.rlim_cur = std::min(stack.rlim_cur, kLargestWorkerStack);
  setrlimit(RLIMIT_STACK, &stack);
  execv("/proc/self/exe", argv);
  throw_errno("starting again with another address layout");
}

void prepare_host(const HostOptions& options) {
  // Guests pay for the pages that are their own, and a page that KSM has merged would not count.
  constexpr int kSetMemoryMerge = 67;
  prctl(kSetMemoryMerge, 0, 0, 0, 0);
  HostCpu::prepare();
  host_memory::prepare();
  translation::Emitter::prepare(translation::Translations::prepare(options.forget_translations));
  HostProcesses::prepare(options.move_processes_early);
  install_traps();
  if (options.observe_first_grants) {
    working_set::trace_first_wakes();
  }
  if (options.use_nursery) {
    spawning::open_nursery();
  }
}

}  // namespace simclock::machine
