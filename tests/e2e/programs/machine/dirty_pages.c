// Preloaded into simclock, it stands for a faulty host: new mappings of one size begin with their process's id.
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifndef DIRTY_BYTES
#define DIRTY_BYTES 0
#endif

void* mmap(void* address, size_t size, int protection, int flags, int file, off_t offset) {
  int* start = (int*)syscall(SYS_mmap, address, size, protection, flags, file, offset);
  if (start != MAP_FAILED && size == DIRTY_BYTES && (flags & MAP_ANONYMOUS) && (protection & PROT_WRITE)) {
    *start = getpid();
  }
  return start;
}
