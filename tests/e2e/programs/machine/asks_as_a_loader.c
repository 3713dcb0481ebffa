// Runs with no C library, as a program or as another's loader, and exits with the size of an xsave area in 64s of
// bytes.
#include <cpuid.h>
#include <sys/syscall.h>

void entry(void) {
  unsigned components, bytes, most, more;
  __cpuid_count(0xd, 0, components, bytes, most, more);
  asm volatile("syscall" : : "a"(SYS_exit), "D"(bytes / 64));
}
