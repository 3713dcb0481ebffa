// A listener is found by its node, which outlives it.

#include <sys/stat.h>
#include <sys/un.h>

#include "sockets.h"

int main(void) {
  const struct sockaddr_un address = {AF_UNIX, "socket"};
  const int client = socket(AF_UNIX, SOCK_STREAM, 0);
  const int listener = socket(AF_UNIX, SOCK_STREAM, 0);
  CHECK_ERRNO(connect(client, ADDRESS(address)), ENOENT);
  CHECK_EQ(bind(listener, ADDRESS(address)), 0);
  CHECK_ERRNO(connect(client, ADDRESS(address)), ECONNREFUSED);
  CHECK_EQ(listen(listener, 1), 0);
  CHECK_ERRNO(connect(socket(AF_UNIX, SOCK_DGRAM, 0), ADDRESS(address)), EPROTOTYPE);
  CHECK_EQ(connect(client, ADDRESS(address)), 0);
  put(client, "early");
  expect(accept(listener, NULL, NULL), "early");

  struct sockaddr_un peer;
  socklen_t size = sizeof peer;
  CHECK_EQ(getpeername(client, (struct sockaddr*)&peer, &size), 0);
  CHECK_EQ(size, 9);
  CHECK(strcmp(peer.sun_path, "socket") == 0);

  struct stat node;
  close(listener);
  CHECK(stat("socket", &node) == 0 && S_ISSOCK(node.st_mode));
  CHECK_ERRNO(bind(socket(AF_UNIX, SOCK_STREAM, 0), ADDRESS(address)), EADDRINUSE);
  CHECK_ERRNO(connect(socket(AF_UNIX, SOCK_STREAM, 0), ADDRESS(address)), ECONNREFUSED);
}
