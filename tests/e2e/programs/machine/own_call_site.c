#include "translation_shows.h"

asm("ask: mov $110, %eax; syscall; ret; .fill 16, 1, 0x90");  // getppid
void ask(void);
int main(void) {
  for (int call = 0; call < 1000; ++call) ask();
  printf("%d", memcmp(ask, (char[]){0xb8, 110, 0, 0, 0, 0x0f, 0x05}, 7) == 0);
}
