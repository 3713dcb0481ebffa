// A library that, three times in four, puts a mapping where vm.mmap_rnd_bits=32 would put a process's libraries.
#include <sys/auxv.h>
#include <sys/mman.h>

__attribute__((constructor)) static void draw(void) {
  if (*(unsigned char*)getauxval(AT_RANDOM) % 4 != 0) {
    (void)mmap((void*)0x720000000000, 4096, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
  }
}
