#include <unistd.h>
int main(void) {
  for (;; write(1, "acted\n", 6))
    for (volatile int turn = 0; turn < 3000; ++turn) continue;
}
