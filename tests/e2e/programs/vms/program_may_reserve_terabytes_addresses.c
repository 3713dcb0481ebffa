#include <stdio.h>
#include <sys/mman.h>
int main(void) {
  void* heap = mmap(NULL, 2L << 40, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  printf("%s", heap == MAP_FAILED ? "refused" : "reserved");
}
