// A terminal signals its foreground job, stops a background one that reads, and hangs up its session.

#include "terminals.h"

static void expect_signal(int signal) {
  const sigset_t set = only(signal);
  CHECK_EQ(sigwaitinfo(&set, NULL), signal);
}

static void move_a_job_to_the_foreground(int tty) {
  const pid_t job = fork();
  if (job == 0) {
    CHECK_EQ(setpgid(0, 0), 0);
    expect_read(tty, "for the job\n");
    _exit(0);
  }
  int status = 0;
  CHECK_EQ(waitpid(job, &status, WUNTRACED), job);
  CHECK(WIFSTOPPED(status) && WSTOPSIG(status) == SIGTTIN);
  CHECK_EQ(tcsetpgrp(tty, job), 0);
  CHECK_EQ(kill(job, SIGCONT), 0);
  CHECK_EQ(wait_for(job), 0);
  signal(SIGTTOU, SIG_IGN);
  CHECK_EQ(tcsetpgrp(tty, getpid()), 0);
}

static void lead_session(const char* name) {
  sigset_t awaited = only(SIGINT);
  sigaddset(&awaited, SIGWINCH);
  sigaddset(&awaited, SIGHUP);
  sigprocmask(SIG_BLOCK, &awaited, NULL);
  signal(SIGTTIN, SIG_DFL);
  CHECK(setsid() > 0);
  CHECK_ERRNO(open("/dev/tty", O_RDWR), ENXIO);
  CHECK(open(name, O_RDWR) >= 0);
  const int tty = open("/dev/tty", O_RDWR);
  CHECK_EQ(tcgetpgrp(tty), getpid());
  CHECK_EQ(tcgetsid(tty), getpid());
  put(tty, "1");
  expect_signal(SIGINT);
  put(tty, "2");
  expect_signal(SIGWINCH);
  struct winsize size;
  CHECK_EQ(ioctl(tty, TIOCGWINSZ, &size), 0);
  CHECK_EQ(size.ws_col, 132);
  move_a_job_to_the_foreground(tty);
  put(tty, "3");
  expect_signal(SIGHUP);
}

int main(void) {
  const struct terminal tty = new_terminal();
  struct termios modes;
  CHECK_EQ(tcgetattr(tty.slave, &modes), 0);
  modes.c_lflag &= ~ECHO;
  CHECK_EQ(tcsetattr(tty.slave, TCSANOW, &modes), 0);
  const char* name = ptsname(tty.master);
  const pid_t leader = fork();
  if (leader == 0) {
    close(tty.master);
    lead_session(name);
    _exit(0);
  }
  expect_stream(tty.master, "1");
  CHECK_ERRNO(tcgetpgrp(tty.slave), ENOTTY);
  CHECK_EQ(tcgetpgrp(tty.master), leader);
  put(tty.master, "\003");
  expect_stream(tty.master, "2");
  CHECK_EQ(ioctl(tty.master, TIOCSWINSZ, &(struct winsize){50, 132}), 0);
  put(tty.master, "for the job\n");
  expect_stream(tty.master, "3");
  close(tty.master);
  CHECK_EQ(wait_for(leader), 0);
  return 0;
}
