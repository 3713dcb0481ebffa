#include "guest_kernel_limits.h"

double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1e3 + time.tv_nsec / 1e6;
}
int main(int count, char** words) {
  struct sockaddr_in address = {AF_INET, htons(9000), {count > 1 ? inet_addr("10.0.0.1") : 0}};
  const int sink = socket(AF_INET, SOCK_DGRAM, 0);
  char bytes[64] = {0};
  if (count > 1) {
    connect(sink, (void*)&address, sizeof address);
    for (const double began = now(); now() < began + 40;) send(sink, bytes, sizeof bytes, 0);
    return 0;
  }
  bind(sink, (void*)&address, sizeof address);
  recv(sink, bytes, sizeof bytes, 0);
  const clock_t before = clock();
  for (const double began = now(); now() < began + 30;)
    for (volatile int round = 0; round < 1000; ++round) {
    }
  printf("%f\n", (clock() - before) / 30e3);
}
