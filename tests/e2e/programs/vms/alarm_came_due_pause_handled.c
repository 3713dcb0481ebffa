#include <signal.h>
#include <unistd.h>
static void leave(int number) { _exit(0); }
int main(void) {
  signal(SIGALRM, leave);
  ualarm(20000, 0);
  for (;; write(1, "acted\n", 6))
    for (volatile int turn = 0; turn < 20000; ++turn) continue;
}
