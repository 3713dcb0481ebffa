// With O_DIRECT each write is read by itself.

#include <fcntl.h>

#include "readiness.h"

int main(void) {
  int ends[2];
  char byte;
  CHECK_EQ(pipe2(ends, O_DIRECT), 0);
  put(ends[1], "one");
  put(ends[1], "two");
  put(ends[1], "three");
  expect(ends[0], "one");
  CHECK_EQ(read(ends[0], &byte, 1), 1);
  expect(ends[0], "three");
}
