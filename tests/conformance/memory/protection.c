// mprotect, and the calls that only ask whether pages are mapped.
#include "pages.h"

int main(void) {
  char* memory = map_pages(4);
  memory[PAGE] = 7;
  CHECK_EQ(mprotect(memory + PAGE, 1, PROT_NONE), 0);
  CHECK(is_readable(memory) && !is_readable(memory + PAGE) && is_readable(memory + 2 * PAGE));
  sleep_ms(10);
  CHECK_EQ(mprotect(memory, 4 * PAGE, PROT_READ), 0);
  CHECK_EQ(memory[PAGE], 7);
  CHECK_ERRNO(getcwd(memory, PAGE) == NULL ? -1 : 0, EFAULT);

  CHECK_EQ(munmap(memory + 2 * PAGE, PAGE), 0);
  CHECK_ERRNO(mprotect(memory, 4 * PAGE, READ_WRITE), ENOMEM);
  memory[PAGE] = 8;  // What came before the hole was changed.
  CHECK_ERRNO(mprotect(memory + 1, PAGE, PROT_READ), EINVAL);
  CHECK_ERRNO(mprotect(memory, PAGE, 0x100), EINVAL);

  unsigned char resident[4] = {0};
  CHECK_EQ(mincore(memory + PAGE, PAGE, resident), 0);
  CHECK_EQ(resident[0] & 1, 1);
  CHECK_ERRNO(mincore(memory, 4 * PAGE, resident), ENOMEM);
  CHECK_ERRNO(mincore(memory, PAGE, NULL), EFAULT);
  CHECK_ERRNO(msync(memory, 4 * PAGE, MS_ASYNC), ENOMEM);
  CHECK_ERRNO(msync(memory, PAGE, MS_ASYNC | MS_SYNC), EINVAL);
  CHECK_EQ(mlock(memory + 5, PAGE), 0);
  CHECK_EQ(munlock(memory + 5, PAGE), 0);
  CHECK_ERRNO(mlock(memory + PAGE, 2 * PAGE), ENOMEM);

  close(lettered_file("file", 1));
  const int read_only = open("file", O_RDONLY);
  CHECK_ERRNO(mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, read_only, 0), EACCES);
  CHECK_ERRNO(mprotect(mmap(NULL, PAGE, PROT_READ, MAP_SHARED, read_only, 0), PAGE, READ_WRITE), EACCES);
  CHECK_EQ(mprotect(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, read_only, 0), PAGE, READ_WRITE), 0);
  return 0;
}
