// Many processes, each of whose next call makes the folder that is named.
#include <stdio.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { kMakers = 200 };

int main(int count, char** words) {
  if (count != 2) {
    return 1;
  }
  int made = 0;
  while (made < kMakers && fork() > 0) {
    ++made;
  }
  if (made == kMakers) {
    printf("%d\n", made);
    fflush(stdout);
  }
  for (;;) {
    mkdir(words[1], 0777);  // The first of these has faulted in all that the next will need.
    nanosleep(&(struct timespec){.tv_sec = 1000}, NULL);
  }
}
