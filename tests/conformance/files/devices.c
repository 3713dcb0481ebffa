#include <sys/mman.h>

#include "files.h"

int main(void) {
  char first[64];
  char second[64];
  CHECK_EQ(read(open_or_fail("/dev/null", O_RDONLY), first, sizeof first), 0);
  put_file("/dev/null", "gone");
  CHECK_ERRNO(write(open_or_fail("/dev/full", O_WRONLY), "x", 1), ENOSPC);

  const int random = open_or_fail("/dev/urandom", O_RDONLY);
  CHECK(S_ISCHR(status_of_fd(random).st_mode));
  CHECK(read(random, first, sizeof first) == sizeof first && read(random, second, sizeof second) == sizeof second);
  CHECK(memcmp(first, second, sizeof first) != 0);

  const int zero = open_or_fail("/dev/zero", O_RDWR);
  CHECK_EQ(read(zero, first, sizeof first), sizeof first);
  const char* page = mmap(NULL, 4096, PROT_READ, MAP_PRIVATE, zero, 0);
  CHECK(page != MAP_FAILED && memcmp(page, first, sizeof first) == 0);

  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  CHECK_EQ(dup2(ends[1], STDOUT_FILENO), STDOUT_FILENO);
  put_file("/dev/stdout", "piped");
  CHECK_EQ(read(ends[0], first, sizeof first), 5);
}
