// The same model on a host that cannot trap cpuid, also after fork.
// guest-only: it expects the fixed CPU model
// guest-options: --no-cpuid-faulting
#include "cpu_model.h"

int main(void) {
  check_cpu_model();
  const pid_t child = fork();
  sleep_ms(10);
  check_cpu_model();
  return child == 0 ? 0 : wait_for(child);
}
