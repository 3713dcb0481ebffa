// madvise: dropping pages, and what a child inherits.
#include "pages.h"

static void check_inheritance(void) {
  char* memory = map_pages(3);
  memory[0] = memory[PAGE] = memory[2 * PAGE] = 1;
  CHECK_EQ(madvise(memory, PAGE, MADV_DONTFORK), 0);
  CHECK_EQ(madvise(memory + PAGE, PAGE, MADV_WIPEONFORK), 0);
  const pid_t child = fork();
  if (child == 0) {
    _exit(!is_readable(memory) && memory[PAGE] == 0 && memory[2 * PAGE] == 1 ? 0 : 1);
  }
  CHECK_EQ(wait_for(child), 0);
  CHECK(memory[0] == 1 && memory[PAGE] == 1);
}

int main(void) {
  char* memory = map_pages(2);
  memory[0] = memory[PAGE] = 1;
  CHECK_EQ(madvise(memory, PAGE, MADV_DONTNEED), 0);
  CHECK(memory[0] == 0 && memory[PAGE] == 1);
  CHECK_EQ(madvise(memory, PAGE, MADV_FREE), 0);
  CHECK_EQ(madvise(memory, PAGE, MADV_WILLNEED), 0);
  CHECK_ERRNO(madvise(memory, PAGE, 12345), EINVAL);
  CHECK_ERRNO(madvise(memory + 1, PAGE, MADV_DONTNEED), EINVAL);
  CHECK_ERRNO(madvise(memory, PAGE, MADV_REMOVE), EINVAL);
  CHECK_EQ(munmap(memory, PAGE), 0);
  CHECK_ERRNO(madvise(memory, 2 * PAGE, MADV_DONTNEED), ENOMEM);
  CHECK_EQ(memory[PAGE], 0);

  char* copy = mmap(NULL, PAGE, READ_WRITE, MAP_PRIVATE, lettered_file("file", 1), 0);
  copy[0] = 'x';
  CHECK_EQ(madvise(copy, PAGE, MADV_DONTNEED), 0);
  CHECK_EQ(copy[0], 'a');

  char* shared = mmap(NULL, PAGE, READ_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  shared[0] = 1;
  CHECK_EQ(madvise(shared, PAGE, MADV_DONTNEED), 0);
  CHECK_EQ(shared[0], 1);
  CHECK_EQ(madvise(shared, PAGE, MADV_REMOVE), 0);
  CHECK_EQ(shared[0], 0);

  check_inheritance();
  return 0;
}
