#include "host_shows_through.h"

#include <string.h>
char store[] = {0xd9, 0xe8, 0xd9, 0x37, 0xdb, 0xe3, 0xc3};  // fld1; fnstenv (%rdi); fninit; ret
int main(void) {
  unsigned state[7];
  void (*code)(unsigned*) = mmap(0, 4096, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  memcpy(code, store, sizeof store);
  code(state);
  printf("%d", state[3] == (unsigned)(long)code);
}
