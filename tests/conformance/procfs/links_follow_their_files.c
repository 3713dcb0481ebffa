// /proc/self/exe and /proc/self/cwd lead to the process's own file and folder, whatever has become of their names.
#include <fcntl.h>
#include <sys/stat.h>

#include "check.h"

enum { kOwnProgramRan = 42 };

static void expect_link(const char* link, const char* ending) {
  char text[4096] = {0};
  const ssize_t length = readlink(link, text, sizeof text - 1);
  CHECK(length >= (ssize_t)strlen(ending) && strcmp(text + length - strlen(ending), ending) == 0);
}

static void copy(const char* from, const char* to) {
  const int source = open(from, O_RDONLY), target = open(to, O_WRONLY | O_CREAT, 0700);
  char bytes[4096];
  for (ssize_t count = 0; (count = read(source, bytes, sizeof bytes)) > 0;) {
    CHECK_EQ(write(target, bytes, count), count);
  }
  CHECK(close(source) == 0 && close(target) == 0);
}

static void expect_own_program(void) {
  const pid_t child = fork();
  if (child == 0) {
    execl("/proc/self/exe", "server", "helper", NULL);
    _exit(1);
  }
  CHECK_EQ(wait_for(child), kOwnProgramRan);
}

static void expect_a_zombies_links_to_lead_nowhere(void) {
  const pid_t child = fork();
  if (child == 0) {
    _exit(0);
  }
  CHECK_EQ(waitid(P_PID, child, &(siginfo_t){0}, WEXITED | WNOWAIT), 0);
  for (int index = 0; index < 2; ++index) {
    char link[64], text[64];
    snprintf(link, sizeof link, "/proc/%d/%s", child, index == 0 ? "exe" : "cwd");
    // Linux gives a zombie's entries to root.
    CHECK(readlink(link, text, sizeof text) == -1 && (errno == ENOENT || errno == EACCES));
    CHECK(stat(link, &(struct stat){0}) == -1 && (errno == ENOENT || errno == EACCES));
  }
  CHECK_EQ(wait_for(child), 0);
}

int main(int count, char** words) {
  if (count == 1) {
    copy("/proc/self/exe", "first");
    execl("./first", "server", "serve", NULL);
    CHECK(!"the exec returned");
  }
  if (strcmp(words[1], "helper") == 0) {
    return kOwnProgramRan;
  }
  CHECK_EQ(rename("first", "server"), 0);
  expect_link("/proc/self/exe", "/server");
  expect_own_program();
  copy("/bin/true", "next");
  CHECK_EQ(rename("next", "server"), 0);
  expect_link("/proc/self/exe", "/server (deleted)");
  expect_own_program();

  expect_a_zombies_links_to_lead_nowhere();

  struct stat before, after;
  CHECK(mkdir("gone", 0700) == 0 && chdir("gone") == 0 && stat(".", &before) == 0 && rmdir("../gone") == 0);
  expect_link("/proc/self/cwd", "/gone (deleted)");
  CHECK_EQ(stat("/proc/self/cwd", &after), 0);
  CHECK_EQ(after.st_ino, before.st_ino);
}
