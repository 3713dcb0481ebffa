// posix_spawn, vfork, clone3 and scripts; an exec that fails tells the parent.
#include <fcntl.h>
#include <linux/sched.h>
#include <poll.h>
#include <signal.h>
#include <spawn.h>
#include <sys/syscall.h>

#include "check.h"

static void write_program(const char* path, const char* text, int mode) {
  int fd = open(path, O_WRONLY | O_CREAT, mode);
  CHECK_EQ(write(fd, text, strlen(text)), strlen(text));
  close(fd);
}

// The exit status, or minus the error.
static int spawn(char* path) {
  pid_t child;
  int error = posix_spawn(&child, path, NULL, NULL, (char*[]){path, "5", NULL}, (char*[]){"MORE=2", NULL});
  return error != 0 ? -error : wait_for(child);
}

static void check_vfork(void) {
  static volatile int shared;
  pid_t child = vfork();  // NOLINT(bugprone-unsafe-functions)
  if (child == 0) {
    shared = 1;
    _exit(4);
  }
  CHECK_EQ(shared, 1);
  CHECK_EQ(wait_for(child), 4);
}

static void check_clone3(void) {
  int pidfd = -1;
  struct clone_args arguments = {.flags = CLONE_PIDFD, .pidfd = (uintptr_t)&pidfd, .exit_signal = SIGCHLD};
  long child = syscall(SYS_clone3, &arguments, sizeof arguments);
  if (child == 0) {
    pause();
  }
  if (child < 0 && errno == ENOSYS && !in_guest()) {
    return;  // Containers often forbid it.
  }
  CHECK_EQ(poll(&(struct pollfd){pidfd, POLLIN, 0}, 1, 2), 0);
  CHECK_EQ(syscall(SYS_pidfd_send_signal, pidfd, SIGTERM, NULL, 0), 0);
  CHECK_EQ(poll(&(struct pollfd){pidfd, POLLIN, 0}, 1, -1), 1);
  siginfo_t info;
  CHECK_EQ(waitid(P_PIDFD, pidfd, &info, WEXITED), 0);
  CHECK(info.si_pid == child && info.si_code == CLD_KILLED && info.si_status == SIGTERM);
}

int main(void) {
  write_program("script", "#! /bin/sh  -e \nexit $(($1 + MORE))\n", 0755);
  write_program("nested", "#!./script 30\n", 0755);
  write_program("loop", "#!./loop\n", 0755);
  write_program("garbage", "garbage", 0755);
  write_program("plain", "#!/bin/sh\n", 0644);
  CHECK_EQ(spawn("./script"), 7);
  CHECK_EQ(spawn("./nested"), 32);
  CHECK_EQ(spawn("./loop"), -ELOOP);
  CHECK_EQ(spawn("./garbage"), -ENOEXEC);
  CHECK_EQ(spawn("./plain"), -EACCES);
  CHECK_EQ(spawn("./missing"), -ENOENT);
  check_vfork();
  check_clone3();
}
