#include "host_shows_through.h"

// The operand holds `rdrand %rax; ret`.
asm("outer: movabs $0x909090c3f0c70f48, %rax; ret");
extern char outer[];
int main(void) { printf("%lx", ((long (*)(void))(outer + 2))()); }
