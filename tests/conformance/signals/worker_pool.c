// nginx's master: it waits in sigsuspend, hears from its worker through FIOASYNC, replaces it on SIGHUP and ends on
// SIGQUIT.

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "check.h"

static volatile sig_atomic_t seen[NSIG];

static void note(int signal) { seen[signal] = 1; }

static void await(int signal) {
  sigset_t none;
  sigemptyset(&none);
  while (!seen[signal]) {
    CHECK_ERRNO(sigsuspend(&none), EINTR);
  }
  seen[signal] = 0;
}

// The worker reports in, has the master sent `order`, and leaves when told to.
static void run_worker(int order) {
  int channel[2];
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM, 0, channel), 0);
  CHECK_EQ(ioctl(channel[0], FIOASYNC, &(int){1}), 0);
  CHECK_EQ(fcntl(channel[0], F_SETOWN, getpid()), 0);
  const pid_t worker = fork();
  if (worker == 0) {
    CHECK_EQ(write(channel[1], "r", 1), 1);
    CHECK_EQ(kill(getppid(), order), 0);
    await(SIGQUIT);
    _exit(7);
  }
  await(SIGIO);
  await(order);
  CHECK_EQ(kill(worker, SIGQUIT), 0);
  await(SIGCHLD);
  CHECK_EQ(wait_for(worker), 7);
}

int main(void) {
  const int signals[] = {SIGIO, SIGHUP, SIGQUIT, SIGCHLD};
  for (int index = 0; index < 4; ++index) {
    const sigset_t set = only(signals[index]);
    sigprocmask(SIG_BLOCK, &set, NULL);
    signal(signals[index], note);
  }
  run_worker(SIGHUP);
  run_worker(SIGQUIT);
  return 0;
}
