// A blocking write ends when all is written, or with what it has written when a signal comes.
#include <signal.h>
#include <sys/time.h>

#include "files.h"

static char bytes[1 << 20];

static void on_alarm(int signal) { (void)signal; }

int main(void) {
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  for (size_t index = 0; index < sizeof bytes; ++index) {
    bytes[index] = (char)(index % 251);
  }
  const pid_t reader = fork();
  if (reader == 0) {
    char piece[1000];
    for (size_t done = 0; done < sizeof bytes;) {
      const ssize_t got = read(ends[0], piece, sizeof piece);
      CHECK(got > 0 && memcmp(piece, bytes + done, got) == 0);
      done += got;
    }
    return 0;
  }
  CHECK_EQ(write(ends[1], bytes, sizeof bytes), sizeof bytes);
  CHECK_EQ(wait_for(reader), 0);

  signal(SIGALRM, on_alarm);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 50000}, {0, 50000}}, NULL);
  CHECK_EQ(write(ends[1], bytes, sizeof bytes), fcntl(ends[1], F_GETPIPE_SZ));
  fcntl(ends[1], F_SETFL, O_NONBLOCK);
  CHECK_ERRNO(write(ends[1], bytes, 1), EAGAIN);
}
