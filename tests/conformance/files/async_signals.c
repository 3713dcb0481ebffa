// O_ASYNC: which files take it, and what their signals say.
#include <fcntl.h>
#include <sys/eventfd.h>
#include <sys/signalfd.h>
#include <sys/socket.h>

#include "readiness.h"

static void arm(int fd) {
  CHECK_EQ(fcntl(fd, F_SETOWN, getpid()), 0);
  CHECK_EQ(fcntl(fd, F_SETSIG, SIGRTMIN), 0);
  CHECK_EQ(fcntl(fd, F_SETFL, O_ASYNC | O_NONBLOCK), 0);
}

static void expect_signal(int fd, int reason, int band) {
  const sigset_t set = only(SIGRTMIN);
  siginfo_t info;
  CHECK_EQ(sigtimedwait(&set, &info, &(struct timespec){0}), SIGRTMIN);
  CHECK_EQ(info.si_fd, fd);
  CHECK_EQ(info.si_code, reason);
  CHECK_EQ(info.si_band & band, band);
}

static void expect_no_signal(void) {
  const sigset_t set = only(SIGRTMIN);
  CHECK_ERRNO(sigtimedwait(&set, NULL, &(struct timespec){0}), EAGAIN);
}

static void pipes_signal_both_ways(void) {
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  arm(ends[0]);
  arm(ends[1]);
  put(ends[1], "x");
  expect_signal(ends[0], POLL_IN, POLLIN);
  expect(ends[0], "x");
  expect_signal(ends[1], POLL_OUT, POLLOUT);
  close(ends[1]);
  expect_signal(ends[0], POLL_IN, POLLIN);
  expect_no_signal();
}

static void sockets_signal_room_once_they_were_full(void) {
  static char block[1 << 16];
  int ends[2];
  CHECK_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends), 0);
  arm(ends[0]);
  put(ends[0], "x");
  expect(ends[1], "x");
  expect_no_signal();
  while (write(ends[0], block, sizeof block) > 0) {
  }
  while (read(ends[1], block, sizeof block) > 0) {
  }
  expect_signal(ends[0], POLL_OUT, POLLOUT);
  const sigset_t set = only(SIGRTMIN);
  while (sigtimedwait(&set, NULL, &(struct timespec){0}) > 0) {
  }
  close(ends[1]);
  expect_signal(ends[0], POLL_HUP, POLLHUP);
}

static void other_files_do_not_take_the_flag(void) {
  const sigset_t set = only(SIGRTMIN);
  const int files[] = {signalfd(-1, &set, 0), eventfd(0, 0), epoll_create1(0)};
  for (int index = 0; index < 3; ++index) {
    arm(files[index]);
    CHECK_EQ(fcntl(files[index], F_GETFL) & O_ASYNC, 0);
    CHECK_ERRNO(ioctl(files[index], FIOASYNC, &(int){1}), ENOTTY);
  }
  CHECK_EQ(raise(SIGRTMIN), 0);
  CHECK_EQ(sigwaitinfo(&set, NULL), SIGRTMIN);
  expect_no_signal();
}

static void an_owner_that_has_gone_reads_as_none(void) {
  const int fd = socket(AF_UNIX, SOCK_DGRAM, 0);
  const pid_t child = fork();
  if (child == 0) {
    _exit(0);
  }
  CHECK_EQ(fcntl(fd, F_SETOWN, child), 0);
  CHECK_EQ(wait_for(child), 0);
  CHECK_EQ(fcntl(fd, F_GETOWN), 0);
  CHECK_ERRNO(fcntl(fd, F_SETOWN_EX, &(struct f_owner_ex){-1, getpid()}), EINVAL);
}

int main(void) {
  const sigset_t set = only(SIGRTMIN);
  sigprocmask(SIG_BLOCK, &set, NULL);
  pipes_signal_both_ways();
  sockets_signal_room_once_they_were_full();
  other_files_do_not_take_the_flag();
  an_owner_that_has_gone_reads_as_none();
}
