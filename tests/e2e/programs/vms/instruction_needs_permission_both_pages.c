#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
int main(void) {
  char* second = mmap(NULL, 8192, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) + 4096;
  void (*jump)(const char*, void*) = memcpy(second - 1, "\xff\xe6", 2);  // jmp rsi
  jump("ran", puts);
  fflush(stdout);
  mprotect(second, 4096, PROT_READ);
  jump("ran again", puts);
}
