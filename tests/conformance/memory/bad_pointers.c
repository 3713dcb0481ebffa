// A bad pointer fails the call, whatever the size of the copy, and a string may end at the edge of a mapping.
#include <sys/stat.h>
#include <sys/syscall.h>

#include "pages.h"

int main(void) {
  char* memory = map_pages(3);
  char* edge = memory + 2 * PAGE;
  CHECK_EQ(munmap(edge, PAGE), 0);
  const int file = lettered_file("file", 1);
  for (int size = 1; size <= PAGE; size += size < 40 ? 1 : size / 3) {
    CHECK_ERRNO(pread(file, edge, size, 0), EFAULT);
    edge[-size - 1] = 0;
    CHECK_EQ(pread(file, edge - size, size, 0), size);
    CHECK(edge[-size - 1] == 0 && edge[-size] == 'a' && edge[-1] == 'a');
  }
  CHECK_ERRNO(access(edge - 2, F_OK), EFAULT);
  edge[-2] = '.';
  edge[-1] = 0;
  CHECK_EQ(access(edge - 2, F_OK), 0);

  CHECK_ERRNO(fstat(file, (struct stat*)(edge - 8)), EFAULT);
  CHECK_ERRNO(syscall(SYS_fstat, file, -8L), EFAULT);
  CHECK_ERRNO(syscall(SYS_fstat, file, 1L << 62), EFAULT);

  const char* past_the_end = (char*)mmap(NULL, 2 * PAGE, PROT_READ, MAP_SHARED, file, 0) + PAGE;
  CHECK(!is_readable(past_the_end));
  return 0;
}
