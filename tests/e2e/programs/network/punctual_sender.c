// Sends 3 MB to the first guest, that many nanoseconds into a second for each argument, and prints the time that it
// took. It reads no clock before a transfer, since that takes longer in a VM.
#include <arpa/inet.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>
int main(int count, char** words) {
  static char bytes[1 << 17];
  const struct sockaddr_in address = {AF_INET, htons(5001), {inet_addr("10.0.0.1")}};
  prctl(PR_SET_TIMERSLACK, 1);
  for (int word = 1; word < count; ++word) {
    const struct timespec start = {100 + 2 * word, strtol(words[word], 0, 10)};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &start, 0);
    const int connection = socket(AF_INET, SOCK_STREAM, 0);
    if (connect(connection, (const void*)&address, sizeof address) != 0) return 1;
    for (size_t left = 3000000, size = 0; left > 0; left -= size) {
      size = left < sizeof bytes ? left : sizeof bytes;
      if (write(connection, bytes, size) != (ssize_t)size) return 1;
    }
    if (shutdown(connection, SHUT_WR) != 0 || read(connection, bytes, 1) != 0) return 1;
    close(connection);
    struct timespec end;
    clock_gettime(CLOCK_MONOTONIC, &end);
    printf("%ld\n", (end.tv_sec - start.tv_sec) * 1000000000 + end.tv_nsec - start.tv_nsec);
  }
}
