// Hard and symbolic links, and a file that outlives its names.
#include "files.h"

int main(void) {
  CHECK_EQ(mkdir("a", 0755), 0);
  CHECK_EQ(mkdir("a/b", 0755), 0);
  put_file("a/file", "text");
  CHECK_EQ(symlink("a/b", "short"), 0);
  CHECK_TEXT(target_of("short"), "a/b");
  CHECK_TEXT(text_of("short/..//./file"), "text");
  CHECK(S_ISLNK(status_of("short").st_mode) && S_ISDIR(status_of("short/").st_mode));
  CHECK_ERRNO(rmdir("short"), ENOTDIR);
  CHECK_EQ(symlink("loop", "loop"), 0);
  CHECK_ERRNO(access("loop", F_OK), ELOOP);
  char target[8];
  CHECK_ERRNO(readlink("a", target, sizeof target), EINVAL);

  CHECK_EQ(link("a/file", "twin"), 0);
  CHECK_ERRNO(link("a/file", "twin"), EEXIST);
  CHECK_ERRNO(link("a", "folder"), EPERM);
  CHECK_EQ(status_of("twin").st_ino, status_of("a/file").st_ino);
  CHECK_EQ(status_of("twin").st_nlink, 2);

  const int fd = open_or_fail("twin", O_RDWR);
  CHECK_EQ(unlink("twin") | unlink("a/file"), 0);
  CHECK_EQ(status_of_fd(fd).st_nlink, 0);
  CHECK_EQ(pwrite(fd, "end", 3, 70000), 3);
  sleep_ms(10);
  CHECK_EQ(read(fd, target, 4), 4);
  CHECK(memcmp(target, "text", 4) == 0);
}
