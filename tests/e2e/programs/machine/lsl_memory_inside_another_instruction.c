#include "host_shows_through.h"

// The operand holds `xor %eax, %eax; lsl (%rdi), %eax; sete %al`, and the `ret` serves both.
asm(".balign 4096; .fill 256, 1, 0x90; outer: movabs $0xc0940f07030fc031, %rax; ret; .balign 4096, 0x90");
extern char outer[];
int main(void) { printf("%d", (char)((int (*)(short*))(outer + 2))(&(short){0x7b})); }
