// pidfd_send_signal sends nothing if its details name another signal.
#include <sys/syscall.h>

#include "check.h"

int main(void) {
  const siginfo_t details = {.si_signo = SIGUSR2, .si_code = SI_QUEUE};
  CHECK_ERRNO(syscall(SYS_pidfd_send_signal, syscall(SYS_pidfd_open, getpid(), 0), SIGUSR1, &details, 0), EINVAL);
}
