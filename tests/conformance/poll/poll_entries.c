// Negative descriptors are skipped, closed ones are reported, and one may be listed twice.

#include "readiness.h"

int main(void) {
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  struct pollfd list[] = {{-1, POLLIN, 7}, {ends[0], POLLIN, 7}, {ends[0], POLLIN, 7}, {999, POLLIN, 7}};
  CHECK_EQ(poll(list, 4, -1), 1);
  CHECK_EQ(list[0].revents | list[1].revents, 0);
  CHECK_EQ(list[3].revents, POLLNVAL);

  const pid_t child = fork();
  if (child == 0) {
    sleep_ms(10);
    put(ends[1], "x");
    return 0;
  }
  CHECK_EQ(poll(list, 3, -1), 2);
  CHECK_EQ(list[2].revents, POLLIN);
  return wait_for(child);
}
