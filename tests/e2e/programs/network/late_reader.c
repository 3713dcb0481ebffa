#include <netinet/in.h>
#include <poll.h>
#include <unistd.h>
int main(void) {
  static char bytes[1 << 17];
  const struct sockaddr_in address = {AF_INET, htons(5001)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (bind(listener, (const void*)&address, sizeof address) != 0 || listen(listener, 1) != 0) return 1;
  for (;;) {
    struct pollfd connection = {accept(listener, 0, 0), POLLIN};
    do {
      if (poll(&connection, 1, 0) == 0 && poll(&connection, 1, -1) == 1) {
        for (int call = 0; call < 24; ++call) getppid();
      }
    } while (read(connection.fd, bytes, sizeof bytes) > 0);
    close(connection.fd);
  }
}
