// Bytes go from memory through pipes and a socket into a file and out again.

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/uio.h>

#include "readiness.h"

int main(void) {
  int first[2];
  int second[2];
  int pair[2];
  CHECK_EQ(pipe(first) | pipe(second) | socketpair(AF_UNIX, SOCK_STREAM, 0, pair), 0);
  const int file = open("file", O_CREAT | O_RDWR, 0600);
  CHECK_ERRNO(splice(first[0], NULL, pair[0], NULL, 9, SPLICE_F_NONBLOCK), EAGAIN);
  CHECK_ERRNO(splice(file, NULL, pair[0], NULL, 9, 0), EINVAL);

  CHECK_EQ(vmsplice(first[1], &(struct iovec){"spliced", 7}, 1, 0), 7);
  CHECK_EQ(tee(first[0], second[1], 6, 0), 6);
  expect(second[0], "splice");
  CHECK_EQ(splice(first[0], NULL, pair[0], NULL, 99, 0), 7);
  CHECK_EQ(splice(pair[1], NULL, first[1], NULL, 99, 0), 7);
  CHECK_EQ(splice(first[0], NULL, second[1], NULL, 99, 0), 7);
  loff_t offset = 10;
  CHECK_EQ(splice(second[0], NULL, file, &offset, 99, 0), 7);
  CHECK_EQ(offset, 17);
  offset = 12;
  CHECK_EQ(splice(file, &offset, first[1], NULL, 99, 0), 5);
  expect(first[0], "liced");
  close(first[1]);
  CHECK_EQ(splice(first[0], NULL, file, NULL, 99, 0), 0);
}
