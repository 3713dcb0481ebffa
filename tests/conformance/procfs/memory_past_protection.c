// /proc/self/mem reads any page, and writes to any that is private, as a debugger or a hot patch needs.

#include <fcntl.h>
#include <sys/mman.h>

#include "check.h"

int seven(void);
__asm__(".text; seven: mov $7, %eax; ret");

int main(void) {
  const int memory = open("/proc/self/mem", O_RDWR);
  CHECK_EQ(seven(), 7);
  CHECK_EQ(pwrite(memory, "\11", 1, (off_t)seven + 1), 1);
  sleep_ms(1);
  CHECK_EQ(seven(), 9);

  char* closed = mmap(NULL, 8192, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  char seen[4] = "";
  CHECK_EQ(pwrite(memory, "abc", 3, (off_t)closed + 4095), 3);
  sleep_ms(1);
  CHECK(pread(memory, seen, 3, (off_t)closed + 4095) == 3 && strcmp(seen, "abc") == 0);
  CHECK_ERRNO(uname((struct utsname*)closed), EFAULT);

  char* shared = mmap(NULL, 4096, PROT_READ, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  CHECK_ERRNO(pwrite(memory, "a", 1, (off_t)shared), EIO);
  return 0;
}
