#include <stdio.h>
#include <sys/mman.h>
#define SEARCH(string, width, wanted)                                                                             \
  for (int down = 0; down < 2; ++down) {                                                                          \
    char *fresh = mmap(NULL, 2 << 20, PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0), *from = fresh + (1 << 20); \
    char *one = zeros + (1 << 20), *other = from;                                                                 \
    long left = counts[count], flags;                                                                             \
    from[counts[place] * (down ? -width : width)] = 1;                                                            \
    if (down) asm volatile("std");                                                                                \
    asm volatile("cmp %%al, %%al;" string "; cld; pushf; pop %3"                                                  \
                 : "+S"(one), "+D"(other), "+c"(left), "=r"(flags)                                                \
                 : "a"(wanted)                                                                                    \
                 : "cc", "memory");                                                                               \
    printf("%ld %ld %ld %lx\n", one - zeros, other - from, left, flags & 0x8d5);                                  \
    munmap(fresh, 2 << 20);                                                                                       \
  }
static char zeros[2 << 20];
int main(void) {
  const long counts[] = {0, 1, 16383, 16384, 16385, 32768, 40000, -1};
  for (int count = 0; count < 8; ++count)
    for (int place = 0; place < 7; ++place) {
      SEARCH("repne scasb", 1, 1L) SEARCH("repe scasw", 2, 0L) SEARCH("repe cmpsl", 4, 0L)
    }
}
