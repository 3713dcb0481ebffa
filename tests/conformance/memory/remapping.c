// mremap: shrinking, growing in place, moving, and a second view of shared memory.
#include "pages.h"

static void move_many_pieces(void) {
  char* memory = map_pages(9);
  for (int page = 0; page < 8; ++page) {
    CHECK_EQ(mmap(memory + page * PAGE, PAGE, READ_WRITE, ANONYMOUS | MAP_FIXED, -1, 0), memory + page * PAGE);
  }
  for (int page = 0; page < 8; ++page) {
    memory[page * PAGE] = (char)page;
  }
  char* moved = mremap(memory, 8 * PAGE, 1000 * PAGE, MREMAP_MAYMOVE);
  CHECK(moved != MAP_FAILED && moved != memory && !is_readable(memory));
  for (int page = 0; page < 8; ++page) {
    CHECK_EQ(moved[page * PAGE], page);
  }
  CHECK_EQ(moved[999 * PAGE], 0);
}

int main(void) {
  char* memory = map_pages(8);
  memory[0] = memory[3 * PAGE] = 5;
  CHECK_EQ(mremap(memory, 6 * PAGE, 2 * PAGE, 0), memory);
  CHECK(!is_readable(memory + 3 * PAGE));
  CHECK_EQ(mremap(memory, 2 * PAGE, 4 * PAGE, 0), memory);
  CHECK_EQ(memory[3 * PAGE], 0);
  CHECK_ERRNO(mremap(memory, 4 * PAGE, 8 * PAGE, 0), ENOMEM);
  CHECK_ERRNO(mremap(memory + 4 * PAGE, PAGE, 2 * PAGE, MREMAP_MAYMOVE), EFAULT);
  CHECK_ERRNO(mremap(memory, PAGE, 0, 0), EINVAL);
  CHECK_ERRNO(mremap(memory, PAGE, PAGE, MREMAP_FIXED, memory + PAGE), EINVAL);
  CHECK_ERRNO(mremap(memory, 2 * PAGE, 2 * PAGE, MREMAP_FIXED | MREMAP_MAYMOVE, memory + PAGE), EINVAL);

  char* target = map_pages(2);
  CHECK_EQ(mremap(memory, PAGE, 2 * PAGE, MREMAP_FIXED | MREMAP_MAYMOVE, target), target);
  CHECK(target[0] == 5 && !is_readable(memory));

  const int file = lettered_file("file", 3);
  char* view = mmap(NULL, PAGE, READ_WRITE, MAP_SHARED, file, PAGE);
  view = mremap(view, PAGE, 2 * PAGE, MREMAP_MAYMOVE);
  CHECK(view != MAP_FAILED && view[0] == 'b' && view[PAGE] == 'c');
  volatile char* twin = mremap(view, 0, PAGE, MREMAP_MAYMOVE);
  CHECK(twin != MAP_FAILED && twin != view);
  view[0] = 'x';
  CHECK_EQ(twin[0], 'x');

  move_many_pieces();
  return 0;
}
