// /proc/net has a line for each socket, with its state and inode.
// guest-only: a busy host skips lines when its table changes between reads

#include <sys/stat.h>
#include <sys/un.h>

#include "files.h"
#include "ipv6.h"

static void check_listed(const char* path, int fd, unsigned state) {
  struct stat status;
  CHECK_EQ(fstat(fd, &status), 0);
  FILE* file = fopen(path, "r");
  CHECK(file != NULL);
  char line[512];
  unsigned port = 0;
  unsigned found_state = 0;
  unsigned long inode = 0;
  while (inode != status.st_ino) {
    CHECK(fgets(line, sizeof line, file) != NULL);
    sscanf(line, "%*d: %*[0-9A-F]:%x %*s %x %*s %*s %*s %*d %*d %lu", &port, &found_state, &inode);
  }
  CHECK_EQ(port, port_of(fd));
  CHECK_EQ(found_state, state);
  fclose(file);
}

int main(void) {
  const int listener = new_listener(INADDR_LOOPBACK, 1);
  check_listed("/proc/net/tcp", listener, TCP_LISTEN);
  check_listed("/proc/net/tcp", new_connected(SOCK_STREAM, INADDR_LOOPBACK, port_of(listener)), TCP_ESTABLISHED);
  check_listed("/proc/net/udp", new_bound(SOCK_DGRAM, INADDR_LOOPBACK), TCP_CLOSE);
  const int listener6 = new_bound6(SOCK_STREAM, "::");
  CHECK_EQ(listen(listener6, 1), 0);
  check_listed("/proc/net/tcp6", listener6, TCP_LISTEN);
  check_listed("/proc/net/udp6", new_bound6(SOCK_DGRAM, "::1"), TCP_CLOSE);

  const int named = socket(AF_UNIX, SOCK_STREAM, 0);
  const struct sockaddr_un path = {AF_UNIX, "door"};
  CHECK(bind(named, ADDRESS(path)) == 0 && listen(named, 1) == 0);
  char expected[64];
  snprintf(expected, sizeof expected, " 00010000 0001 01 %5lu door\n", status_of_fd(named).st_ino);
  CHECK(strstr(text_of("/proc/net/unix"), expected) != NULL);
}
