#include "guest_kernel_limits.h"

int main(void) {
  char* pool = mmap(0, 2L << 30, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (int index = 0; index < 8; ++index) pool[(1L << 30) + index] = 'p' + index;
  abort();
}
