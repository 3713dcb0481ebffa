#include "guest_memory_limits.h"

int main(void) {
  char* room = mmap(0, 2000 * 4096L, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  for (long each = 0; each < 2000; ++each) {
    char* page = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    *page = 1;
    mprotect(page, 4096, PROT_READ);
    if (*(char*)mremap(page, 4096, 4096, MREMAP_MAYMOVE | MREMAP_FIXED, room + each * 4096) != 1) return 1;
  }
  sleep(1);
}
