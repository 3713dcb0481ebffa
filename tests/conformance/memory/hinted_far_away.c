// Memory at hints far from all else lasts through sleeps and forks, and is gone after an exec.
#include "pages.h"

static char* const kHints[] = {(char*)0x12300000000, (char*)0x2c300000000, (char*)0x123400000000};

int main(int count, char** arguments) {
  for (int n = 0; n < 3; ++n) {
    CHECK(mmap(kHints[n], PAGE, READ_WRITE, ANONYMOUS, -1, 0) == kHints[n] && *kHints[n] == 0);
    *kHints[n] = 1;
  }
  for (int round = 0; round < 4; ++round) {
    sleep_ms(5);
    const pid_t child = fork();
    if (child == 0) {
      sleep_ms(5);
      _exit(*kHints[0] + *kHints[1] + *kHints[2]);
    }
    CHECK_EQ(wait_for(child), 3);
  }
  return count == 1 ? execl(arguments[0], arguments[0], "again", NULL) : 0;
}
