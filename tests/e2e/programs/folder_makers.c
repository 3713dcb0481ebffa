// Many processes, each of whose next call makes the folder that is named.
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { kMakers = 200 };

int main(int count, char** words) {
  int made = 0;
  while (made < kMakers && fork() > 0) {
    ++made;
  }
  if (made == kMakers) {
    printf("%d\n", made);
    fflush(stdout);
  }
  while (count > 1) {
    nanosleep(&(struct timespec){.tv_sec = 1000}, NULL);
    mkdir(words[1], 0777);
  }
  return 1;
}
