// A blocking write ends only when all of it has gone through, in order.

#include "readiness.h"

int main(void) {
  static uint32_t words[300000];
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  const pid_t child = fork();
  if (child == 0) {
    for (uint32_t index = 0; index < 300000; ++index) {
      words[index] = index;
    }
    CHECK_EQ(write(ends[1], words, sizeof words), sizeof words);
    return 0;
  }
  close(ends[1]);
  CHECK_EQ(fread(words, 1, sizeof words, fdopen(ends[0], "r")), sizeof words);
  for (uint32_t index = 0; index < 300000; ++index) {
    CHECK_EQ(words[index], index);
  }
  return wait_for(child);
}
