// Mappings, reads and writes all see one file, also after it is deleted.
#include <sys/mman.h>

#include "files.h"

int main(void) {
  put_file("file", "small");
  const int fd = open_or_fail("file", O_RDWR);
  char* shared = mmap(NULL, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  char* own = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_PRIVATE, fd, 0);
  CHECK(shared != MAP_FAILED && own != MAP_FAILED);
  own[1] = 'P';
  shared[0] = 'S';
  CHECK_EQ(msync(shared, 4096, MS_SYNC), 0);
  CHECK_TEXT(text_of("file"), "Small");
  CHECK_EQ(pwrite(fd, "grown", 5, 5000), 5);
  CHECK_TEXT(shared + 5000, "grown");

  const int reader = open_or_fail("file", O_RDONLY);
  CHECK(mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, reader, 0) == MAP_FAILED && errno == EACCES);
  char* view = mmap(NULL, 4096, PROT_READ, MAP_SHARED, reader, 0);
  CHECK_ERRNO(mprotect(view, 4096, PROT_WRITE), EACCES);

  CHECK_EQ(close(fd) | close(reader) | unlink("file"), 0);
  const pid_t child = fork();
  if (child == 0) {
    sleep_ms(10);
    shared[2] = 'C';
    return 0;
  }
  CHECK_EQ(wait_for(child), 0);
  CHECK_TEXT(view, "SmCll");
  CHECK_TEXT(own, "sPall");
}
