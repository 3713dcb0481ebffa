// /proc/self tells of the caller.
#include <dirent.h>
#include <sys/prctl.h>

#include "files.h"

static int is_mapped(const void* address, const char* permissions) {
  for (const char* line = text_of("/proc/self/maps"); *line != '\0'; line = strchr(line, '\n') + 1) {
    char* rest = NULL;
    const uintptr_t start = strtoul(line, &rest, 16);
    const uintptr_t end = strtoul(rest + 1, &rest, 16);
    if (start <= (uintptr_t)address && (uintptr_t)address < end) {
      return strncmp(rest + 1, permissions, 4) == 0;
    }
  }
  return 0;
}

static void check_stat(void) {
  char expected[64];
  sprintf(expected, "%d (renamed) R %d %d ", getpid(), getppid(), getpgrp());
  const char* line = text_of("/proc/self/stat");
  CHECK(strncmp(line, expected, strlen(expected)) == 0);
  int fields = 1;
  for (; *line != '\0'; ++line) {
    fields += *line == ' ';
  }
  CHECK_EQ(fields, 52);
}

int main(int argc, char** argv) {
  CHECK_TEXT(text_of("/proc/self/cmdline"), argv[0]);
  CHECK_TEXT(target_of("/proc/self/exe"), realpath(argv[0], NULL));
  CHECK_TEXT(target_of("/proc/self/cwd"), getcwd(NULL, 0));
  CHECK_EQ(atoi(target_of("/proc/self")), getpid());
  CHECK(is_mapped(&argc, "rw-p") && is_mapped(main, "r-xp"));
  CHECK(strstr(text_of("/proc/self/maps"), "[stack]") != NULL);
  CHECK(strstr(text_of("/proc/self/status"), "\nThreads:\t1\n") != NULL);
  prctl(PR_SET_NAME, "renamed");
  CHECK_TEXT(text_of("/proc/thread-self/comm"), "renamed\n");
  check_stat();
  struct stat status;
  CHECK_EQ(stat("/proc/self/", &status), 0);
  CHECK(status.st_mtime <= time(NULL) + 1 && status.st_mtime >= time(NULL) - 1 - slack_ns() / (1000 * MS));

  CHECK_EQ(dup2(open_or_fail("file", O_RDWR | O_CREAT), 77), 77);
  CHECK_EQ(unlink("file"), 0);
  CHECK(strstr(target_of("/proc/self/fd/77"), "/file (deleted)") != NULL);
  int listed = 0;
  DIR* folder = opendir("/proc/self/fd");
  for (struct dirent* entry = NULL; (entry = readdir(folder)) != NULL;) {
    listed += strcmp(entry->d_name, "77") == 0;
  }
  CHECK_EQ(listed, 1);
  CHECK_ERRNO(access("/proc/self/fd/78", F_OK), ENOENT);
}
