#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
static char* data;
static unsigned long state = 1;
__attribute__((noipa)) static long look_up(long size, long count) {
  const clock_t began = clock();
  unsigned long at = state;
  while (count-- > 0) at = at * 6364136223846793005 + 1 + *(volatile char*)(data + (at >> 30 & (size - 1)));
  state = at;
  return clock() - began;
}
int main(void) {
  data = memset(mmap(0, 1 << 29, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), 0, 1 << 29);
  static const long sizes[] = {1 << 29, 1 << 14, 1 << 28, 1 << 20};
  for (int spell = 0; spell < 13; ++spell) {
    const long size = sizes[spell % 4], at_first = look_up(size, 20000) + look_up(size, 80000);
    for (int round = 0; round < 3; ++round) look_up(size, 320000);
    if (size == sizes[0]) printf("%ld ", at_first);
  }
}
