#include <signal.h>
#include <stdio.h>
#include <unistd.h>
static void note(int number) { write(1, "signal\n", 7); }
int main(void) {
  sigaction(SIGUSR1, &(struct sigaction){.sa_handler = note}, NULL);
  for (int line = 0; line < 2000; ++line) {
    for (volatile int turn = 0; turn < 3000; ++turn) continue;
    char text[8];
    if (write(1, text, sprintf(text, "%d\n", line)) < 0) return 1;
  }
}
