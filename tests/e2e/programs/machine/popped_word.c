#include "translation_shows.h"

asm("popped: push $1; call 1f; mov -8(%rsp), %rax; ret; 1: ret $8");
long popped(void);
int main(void) { printf("%d", popped() == 1); }
