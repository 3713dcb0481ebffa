// A running program's file cannot be opened for writing, and a file that is open for writing cannot be run.
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/sendfile.h>

#include "check.h"

static int copy_self_to(int copy) {
  const int self = open("/proc/self/exe", O_RDONLY);
  while (sendfile(copy, self, NULL, 1 << 20) > 0) {
  }
  close(self);
  return copy;
}

// 0 if the program ran, and otherwise why it did not.
static int error_of_running(const char* path) {
  const pid_t child = fork();
  if (child == 0) {
    execl(path, path, "end", NULL);
    _exit(errno);
  }
  return wait_for(child);
}

static int error_of_opening(const char* path, int flags) {
  const int file = open(path, flags);
  return file < 0 ? errno : close(file);
}

static void check_writers_stop_a_run(void) {
  int file = copy_self_to(open("copy", O_RDWR | O_CREAT, 0755));
  CHECK_EQ(error_of_running("./copy"), ETXTBSY);
  void* mapping = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, file, 0);
  close(file);
  CHECK_EQ(error_of_running("./copy"), ETXTBSY);
  munmap(mapping, 4096);
  CHECK_EQ(error_of_running("./copy"), 0);

  file = open("script", O_WRONLY | O_CREAT, 0755);
  dprintf(file, "#!./copy end\n");
  CHECK_EQ(error_of_running("./script"), ETXTBSY);
  close(file);
  CHECK_EQ(error_of_running("./script"), 0);

  char path[32];
  sprintf(path, "/proc/self/fd/%d", copy_self_to(memfd_create("copy", 0)));
  CHECK_EQ(error_of_running(path), 0);
}

static void check_a_run_stops_writers(void) {
  int started[2];
  CHECK_EQ(pipe(started), 0);
  CHECK_EQ(link("copy", "other_name"), 0);
  dprintf(open("waiter", O_WRONLY | O_CREAT | O_CLOEXEC, 0755), "#!./copy wait\n");
  closefrom(started[1] + 1);
  const pid_t child = fork();
  if (child == 0) {
    dup2(started[1], STDOUT_FILENO);
    execl("./waiter", "waiter", NULL);
    _exit(1);
  }
  close(started[1]);
  CHECK_EQ(read(started[0], &(char){0}, 1), 1);
  CHECK_EQ(error_of_opening("copy", O_WRONLY), ETXTBSY);
  CHECK_EQ(error_of_opening("other_name", O_RDWR | O_APPEND), ETXTBSY);
  CHECK_EQ(error_of_opening("copy", O_RDONLY | O_TRUNC), ETXTBSY);
  CHECK_ERRNO(truncate("copy", 0), ETXTBSY);
  CHECK_EQ(access("copy", W_OK), 0);
  CHECK_EQ(error_of_opening("copy", O_RDONLY), 0);
  CHECK_EQ(error_of_opening("waiter", O_WRONLY), 0);
  CHECK_EQ(error_of_running("./copy"), 0);
  CHECK_EQ(error_of_opening("copy", O_WRONLY), ETXTBSY);

  kill(child, SIGKILL);
  CHECK_EQ(waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT), 0);
  // On Linux, a program that looks at it through /proc can hold its memory a little longer.
  for (const int64_t limit = now_ns() + slack_ns(); error_of_opening("copy", O_WRONLY) != 0; sleep_ms(1)) {
    CHECK(now_ns() < limit);
  }
  wait_for(child);
}

int main(int count, char** arguments) {
  if (count > 1) {
    return strcmp(arguments[1], "wait") == 0 && write(STDOUT_FILENO, "", 1) == 1 ? pause() : 0;
  }
  check_writers_stop_a_run();
  check_a_run_stops_writers();
}
