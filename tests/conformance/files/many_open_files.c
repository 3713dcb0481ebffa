// guest-only: it holds more files than the worker has descriptors for
#include "files.h"

enum { kFiles = 6000, kOffset = 5000 };

int main(void) {
  static int fds[kFiles];
  for (int index = 0; index < kFiles; ++index) {
    fds[index] = open_or_fail("/tmp", O_TMPFILE | O_RDWR);
    CHECK_EQ(pwrite(fds[index], &index, sizeof index, kOffset), sizeof index);
  }
  const pid_t child = fork();
  for (int index = 0; index < kFiles; ++index) {
    int stored = -1;
    CHECK_EQ(pread(fds[index], &stored, sizeof stored, kOffset), sizeof stored);
    CHECK_EQ(stored, index);
  }
  return child == 0 ? 0 : wait_for(child);
}
