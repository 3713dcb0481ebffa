// mmap and munmap: hints, fixed places, holes and bad arguments.
#include "pages.h"

int main(void) {
  char* memory = map_pages(8);
  memory[0] = memory[7 * PAGE] = 1;
  CHECK_EQ(munmap(memory + 2 * PAGE, 3 * PAGE - 1), 0);
  CHECK(is_readable(memory + PAGE) && !is_readable(memory + 2 * PAGE) && !is_readable(memory + 5 * PAGE - 1));
  CHECK_EQ(munmap(memory + 2 * PAGE, PAGE), 0);

  CHECK_EQ(mmap(memory + 3 * PAGE, PAGE, READ_WRITE, ANONYMOUS, -1, 0), memory + 3 * PAGE);
  CHECK(mmap(memory, PAGE, READ_WRITE, ANONYMOUS, -1, 0) != memory);
  CHECK_ERRNO(mmap(memory, 3 * PAGE, READ_WRITE, ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0), EEXIST);
  CHECK_EQ(memory[0], 1);
  CHECK_EQ(mmap(memory, PAGE, READ_WRITE, ANONYMOUS | MAP_FIXED, -1, 0), memory);
  CHECK(memory[0] == 0 && memory[7 * PAGE] == 1);

  CHECK_ERRNO(mmap(NULL, 0, READ_WRITE, ANONYMOUS, -1, 0), EINVAL);
  CHECK_ERRNO(mmap(NULL, PAGE, READ_WRITE, MAP_ANONYMOUS, -1, 0), EINVAL);
  CHECK_ERRNO(mmap(memory + 1, PAGE, READ_WRITE, ANONYMOUS | MAP_FIXED, -1, 0), EINVAL);
  CHECK_ERRNO(mmap(NULL, -PAGE, READ_WRITE, ANONYMOUS, -1, 0), ENOMEM);
  CHECK_ERRNO(mmap(NULL, PAGE, PROT_READ, MAP_PRIVATE, 99, 0), EBADF);
  CHECK_ERRNO(munmap(memory + 1, PAGE), EINVAL);
  CHECK_ERRNO(munmap(memory, 0), EINVAL);
  CHECK_ERRNO(munmap(memory, -PAGE), EINVAL);

  // Addresses are used again: all of these together would fit nowhere.
  for (int round = 0; round < 100; ++round) {
    char* huge = mmap(NULL, 20L << 30, PROT_NONE, ANONYMOUS | MAP_NORESERVE, -1, 0);
    CHECK(huge != MAP_FAILED);
    CHECK_EQ(munmap(huge, 20L << 30), 0);
  }
  return 0;
}
