// The p-variants let a pending signal in for just the call, and SA_RESTART does not restart them.

#include <sys/select.h>

#include "readiness.h"

static void check_handled_and_blocked_again(int count) {
  sigset_t mask;
  CHECK_EQ(signals_caught, count);
  CHECK_EQ(sigprocmask(SIG_BLOCK, NULL, &mask), 0);
  CHECK(sigismember(&mask, SIGUSR1));
  raise(SIGUSR1);
}

int main(void) {
  sigset_t blocked;
  sigset_t open;
  sigemptyset(&blocked);
  sigaddset(&blocked, SIGUSR1);
  CHECK_EQ(sigprocmask(SIG_BLOCK, &blocked, &open), 0);
  catch_signal(SIGUSR1, SA_RESTART);
  check_handled_and_blocked_again(0);

  const struct timespec zero = {0};
  struct epoll_event event;
  CHECK_ERRNO(ppoll(NULL, 0, NULL, &open), EINTR);
  check_handled_and_blocked_again(1);
  CHECK_ERRNO(pselect(0, NULL, NULL, NULL, &zero, &open), EINTR);
  check_handled_and_blocked_again(2);
  CHECK_ERRNO(epoll_pwait(epoll_create1(0), &event, 1, -1, &open), EINTR);
  check_handled_and_blocked_again(3);
}
