#include <signal.h>
#include <unistd.h>
static void leave(int signal) { _exit(0); }
int main(void) {
  signal(SIGALRM, leave);
  ualarm(10000, 0);
  for (;; write(1, "acted\n", 6))
    for (volatile int step = 0; step < 3000; ++step) {
    }
}
