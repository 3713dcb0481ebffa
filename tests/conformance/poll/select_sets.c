// Only ready descriptors stay in the sets. A hang-up counts as readable, and a closed descriptor is an error.

#include <sys/select.h>

#include "readiness.h"

int main(void) {
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  const int high = dup2(ends[0], 200);
  fd_set readers;
  fd_set writers;
  FD_ZERO(&readers);
  FD_ZERO(&writers);
  FD_SET(high, &readers);
  FD_SET(ends[1], &writers);
  CHECK_EQ(select(FD_SETSIZE, &readers, &writers, NULL, NULL), 1);
  CHECK(!FD_ISSET(high, &readers) && FD_ISSET(ends[1], &writers));

  close(ends[1]);
  CHECK_ERRNO(select(FD_SETSIZE, NULL, &writers, NULL, NULL), EBADF);
  FD_SET(high, &readers);
  CHECK_EQ(select(high + 1, &readers, NULL, NULL, NULL), 1);
  CHECK(FD_ISSET(high, &readers));
}
