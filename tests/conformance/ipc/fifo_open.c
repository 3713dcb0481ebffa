// Opening a FIFO waits for the other side, unless it may not.

#include <fcntl.h>
#include <sys/stat.h>

#include "readiness.h"

int main(void) {
  CHECK_EQ(mkfifo("fifo", 0600), 0);
  CHECK_ERRNO(open("fifo", O_WRONLY | O_NONBLOCK), ENXIO);
  const int early = open("fifo", O_RDONLY | O_NONBLOCK);
  CHECK_EQ(events_now(early), 0);
  close(early);

  const pid_t child = fork();
  if (child == 0) {
    sleep_ms(10);
    put(open("fifo", O_WRONLY), "hello");
    return 0;
  }
  const int reader = open("fifo", O_RDONLY);
  expect(reader, "hello");
  expect(reader, "");
  CHECK_EQ(events_now(reader), POLLHUP);
  return wait_for(child);
}
