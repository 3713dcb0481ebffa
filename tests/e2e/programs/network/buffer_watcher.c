// buffer_watcher SIZE: reads that much at a time, and prints what the receive buffer was tuned for after 500 KB.
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>

int main(int count, char** words) {
  static char bytes[1 << 17];
  const struct sockaddr_in address = {AF_INET, htons(5001)};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  if (count != 2 || bind(listener, (const void*)&address, sizeof address) != 0 || listen(listener, 1) != 0) return 1;
  prctl(PR_SET_TIMERSLACK, 1);
  struct pollfd connection = {accept(listener, 0, 0), POLLIN};
  for (long total = 0; total < 500000; total += read(connection.fd, bytes, atoi(words[1]))) {
    if (poll(&connection, 1, 0) == 0 && poll(&connection, 1, -1) == 1) usleep(12);
  }
  struct tcp_info info;
  socklen_t size = sizeof info;
  if (getsockopt(connection.fd, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return 1;
  printf("%u\n", info.tcpi_rcv_space);
}
