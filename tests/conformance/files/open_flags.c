// What open refuses, O_PATH and O_TMPFILE.
#include "files.h"

int main(void) {
  put_file("file", "text");
  CHECK_EQ(symlink("target", "dangling"), 0);
  CHECK_ERRNO(open("", O_RDONLY), ENOENT);
  CHECK_ERRNO(open("file", O_RDWR | O_CREAT | O_EXCL, 0600), EEXIST);
  CHECK_ERRNO(open("dangling", O_RDWR | O_CREAT | O_EXCL, 0600), EEXIST);
  CHECK_ERRNO(open("dangling", O_RDONLY | O_NOFOLLOW), ELOOP);
  CHECK_ERRNO(open("file", O_RDONLY | O_DIRECTORY), ENOTDIR);
  CHECK_ERRNO(open("file/", O_RDONLY), ENOTDIR);
  CHECK_ERRNO(open("file/more", O_RDWR | O_CREAT, 0600), ENOTDIR);
  CHECK_ERRNO(open("new/", O_RDWR | O_CREAT, 0600), EISDIR);
  CHECK_ERRNO(open(".", O_WRONLY), EISDIR);

  umask(027);
  close(open("dangling", O_WRONLY | O_CREAT, 0666));
  CHECK_EQ(status_of("target").st_mode, S_IFREG | 0640);

  const int place = open_or_fail("file", O_PATH);
  char byte = 0;
  CHECK_ERRNO(read(place, &byte, 1), EBADF);
  CHECK_EQ(status_of_fd(place).st_size, 4);
  close(openat(open_or_fail(".", O_PATH), "file", O_WRONLY | O_TRUNC));
  CHECK_EQ(status_of_fd(place).st_size, 0);

  const int unnamed = open_or_fail(".", O_TMPFILE | O_WRONLY);
  CHECK_EQ(write(unnamed, "kept", 4), 4);
  CHECK_EQ(status_of_fd(unnamed).st_nlink, 0);
  char path[64];
  sprintf(path, "/proc/self/fd/%d", unnamed);
  CHECK_EQ(linkat(AT_FDCWD, path, AT_FDCWD, "named", AT_SYMLINK_FOLLOW), 0);
  CHECK_TEXT(text_of("named"), "kept");
}
