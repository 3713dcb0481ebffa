// Which calls a handler interrupts, and which begin again.
#include <poll.h>
#include <signal.h>

#include "check.h"

static int ends[2];

static void feed_pipe(int signal) { CHECK_EQ(write(ends[1], &signal, 1), 1); }
static void do_nothing(int signal) { (void)signal; }

static void interrupt_soon(void (*handler)(int), int flags) {
  CHECK_EQ(sigaction(SIGALRM, &(struct sigaction){.sa_handler = handler, .sa_flags = flags}, NULL), 0);
  // It repeats, in case the first comes before the call.
  ualarm(20000, handler == feed_pipe ? 0 : 20000);
}

int main(void) {
  char byte;
  CHECK_EQ(pipe(ends), 0);
  interrupt_soon(feed_pipe, SA_RESTART);
  CHECK_EQ(read(ends[0], &byte, 1), 1);
  interrupt_soon(do_nothing, 0);
  CHECK_ERRNO(read(ends[0], &byte, 1), EINTR);

  interrupt_soon(do_nothing, SA_RESTART);
  CHECK_ERRNO(poll(NULL, 0, -1), EINTR);
  struct timespec left;
  CHECK_ERRNO(nanosleep(&(struct timespec){100, 0}, &left), EINTR);
  CHECK(left.tv_sec > 90 && left.tv_sec < 100);

  static char plenty[1 << 20];
  ssize_t written = write(ends[1], plenty, sizeof plenty);
  CHECK(written > 0 && written < (ssize_t)sizeof plenty);

  interrupt_soon(SIG_IGN, 0);
  CHECK_EQ(usleep(50000), 0);
}
