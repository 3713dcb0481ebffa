// guest-only: a guest's machine is the same on every host
#include <netdb.h>
#include <pwd.h>
#include <shadow.h>

#include "files.h"

int main(void) {
  CHECK_EQ(sysconf(_SC_NPROCESSORS_CONF), 1);
  CHECK(strstr(text_of("/proc/cpuinfo"), "processor\t: 1") == NULL);
  CHECK_TEXT(text_of("/etc/hostname"), "guest0\n");
  CHECK_TEXT(getpwuid(getuid())->pw_dir, getcwd(NULL, 0));
  CHECK(memcmp(gethostbyname("guest0")->h_addr, (char[]){10, 0, 0, 1}, 4) == 0);
  const struct tm* local = localtime(&(time_t){0});
  CHECK(local->tm_hour == 0 && strcmp(local->tm_zone, "UTC") == 0);
  CHECK_ERRNO(access("/var/log/dpkg.log", F_OK), ENOENT);
  // Whoever runs the test.
  put_file("/root/own-file", "kept");
  CHECK_TEXT(text_of("/root/own-file"), "kept");
  CHECK(getspnam("postgres") != NULL);
  CHECK_EQ(read(STDIN_FILENO, &(char){0}, 1), 0);
  put_file("/dev/stdout", "by name\n");
}
