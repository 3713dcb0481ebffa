#include "guest_memory_limits.h"

int main(void) {
  char* code = mmap(0, 34000 * 8192L, PROT_READ | PROT_WRITE | PROT_EXEC, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (long page = 0; page < 68000; page += 2) code[page * 4096] = 0xc3, ((void (*)(void))code + page * 4096)();
  for (long page = 1; page < 68000; page += 2) code[page * 4096] = 0xc3, ((void (*)(void))code + page * 4096)();
  for (long page = 0; page < 68000; page += 2) code[page * 4096 + 9] = 1;
  for (int each = 0; each < 20; ++each)
    if (mmap(0, 4096, each % 2, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == MAP_FAILED) return 1;
}
