#include <sys/mman.h>
int main(void) {
  volatile char* stack = mmap((void*)0x10000, 4096, 3, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED | MAP_GROWSDOWN, -1, 0);
  if (stack != MAP_FAILED) stack[-1] = 1;
}
