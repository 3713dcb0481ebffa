// /proc/PID shows a process's memory as it is now, whoever asks.
#include <sys/syscall.h>

#include "files.h"
#include "readiness.h"

static char greeting[] = "parent";

static const char* path_in(pid_t pid, const char* name) {
  static char path[64];
  snprintf(path, sizeof path, "/proc/%d/%s", pid, name);
  return path;
}

static void descriptors_and_namespaces_are_described(void) {
  put_file("file", "four");
  CHECK_EQ(dup3(open_or_fail("file", O_RDONLY), 20, O_CLOEXEC), 20);
  CHECK_EQ(lseek(20, 3, SEEK_SET), 3);
  CHECK(strstr(text_of("/proc/self/fdinfo/20"), "pos:\t3\nflags:\t02100000\n") != NULL);
  CHECK(strncmp(target_of("/proc/self/ns/net"), "net:[", 5) == 0);
  CHECK_EQ(status_of_fd(open_or_fail("/proc/self/ns/pid", O_RDONLY)).st_ino,
           strtol(target_of("/proc/self/ns/pid") + 5, NULL, 10));
}

int main(int count, char** arguments) {
  (void)count;
  descriptors_and_namespaces_are_described();
  int ready[2];
  CHECK_EQ(pipe(ready), 0);
  const pid_t child = fork();
  if (child == 0) {
    memcpy(arguments[0], "worker", 7);
    memcpy(greeting, "child!", 7);
    arguments[0][0] = 'W';
    CHECK(text_of(path_in(getppid(), "cmdline"))[0] != 'W');
    put(ready[1], "x");
    pause();
  }
  close(ready[1]);
  expect(ready[0], "x");
  CHECK_TEXT(text_of(path_in(child, "cmdline")), "Worker");
  arguments[0][0] = 'P';
  CHECK_EQ(text_of("/proc/self/cmdline")[0], 'P');

  const int memory = open_or_fail(path_in(child, "mem"), O_RDWR);
  char seen[sizeof greeting];
  CHECK_EQ(pread(memory, seen, sizeof seen, (off_t)greeting), sizeof seen);
  CHECK_TEXT(seen, "child!");
  CHECK_EQ(pwrite(memory, "D", 1, (off_t)arguments[0]), 1);
  CHECK_TEXT(text_of(path_in(child, "cmdline")), "Dorker");
  CHECK_ERRNO(pread(memory, seen, 1, 0), EIO);

  CHECK_EQ(syscall(SYS_pidfd_send_signal, open_or_fail(path_in(child, ""), O_RDONLY), SIGKILL, NULL, 0), 0);
  CHECK_EQ(wait_for(child), 128 + SIGKILL);
  CHECK_EQ(pread(memory, seen, 1, (off_t)greeting), 0);
}
