#include "guest_kernel_limits.h"

char bytes[1 << 16];
int main(void) {
  struct sockaddr_in address = {AF_INET, htons(8080), {htonl(INADDR_LOOPBACK)}};
  const int listener = socket(AF_INET, SOCK_STREAM, 0);
  bind(listener, (void*)&address, sizeof address);
  listen(listener, 16);
  int readers[200], writers[200];
  long written[200] = {0}, total = 0, count;
  for (int index = 0; index < 200; ++index) {
    connect(readers[index] = socket(AF_INET, SOCK_STREAM, 0), (void*)&address, sizeof address);
    writers[index] = accept4(listener, 0, 0, SOCK_NONBLOCK);
    while (poll(&(struct pollfd){writers[index], POLLOUT}, 1, 1) == 1) {
      if ((count = write(writers[index], bytes, sizeof bytes)) <= 0) return 1;
      written[index] += count;
    }
    total += written[index];
  }
  /* The last connection still moves 4 MiB while all the others stall, and then nothing of theirs is lost. */
  if (fork() == 0) {
    fcntl(writers[199], F_SETFL, 0);
    for (int round = 0; round < 64; ++round)
      if (write(writers[199], bytes, sizeof bytes) != sizeof bytes) abort();
    return 0;
  }
  written[199] += 64 * sizeof bytes;
  for (int index = 199; index >= 0; --index) {
    while (written[index] > 0)
      if ((count = read(readers[index], bytes, sizeof bytes)) > 0)
        written[index] -= count;
      else
        return 2;
  }
  printf("%ld\n", total >> 20);
}
