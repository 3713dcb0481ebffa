#include "files.h"

int main(void) {
  CHECK_EQ(mkdir("full", 0755) | mkdir("full/inner", 0755) | mkdir("empty", 0755), 0);
  put_file("one", "1");
  put_file("two", "2");
  CHECK_ERRNO(rename("none", "one"), ENOENT);
  CHECK_ERRNO(rename("one", "empty"), EISDIR);
  CHECK_ERRNO(rename("empty", "one"), ENOTDIR);
  CHECK_ERRNO(rename("empty", "full"), ENOTEMPTY);
  CHECK_ERRNO(rename("full", "full/inner/self"), EINVAL);
  CHECK_ERRNO(rename("one", "/proc/one"), EXDEV);
  CHECK_ERRNO(renameat2(AT_FDCWD, "one", AT_FDCWD, "two", RENAME_NOREPLACE), EEXIST);

  CHECK_EQ(renameat2(AT_FDCWD, "one", AT_FDCWD, "two", RENAME_EXCHANGE), 0);
  CHECK_TEXT(text_of("one"), "2");
  const int replaced = open_or_fail("two", O_RDONLY);
  CHECK_EQ(rename("one", "two"), 0);
  CHECK_TEXT(text_of("two"), "2");
  CHECK_ERRNO(access("one", F_OK), ENOENT);
  CHECK_EQ(status_of_fd(replaced).st_nlink, 0);

  // What is open, and the working folder, follow a folder that moves.
  const int top = open_or_fail(".", O_RDONLY);
  CHECK_EQ(chdir("full/inner"), 0);
  CHECK_EQ(renameat(top, "full", top, "empty"), 0);
  CHECK(strstr(get_current_dir_name(), "/empty/inner") != NULL);
  CHECK_TEXT(text_of("../../two"), "2");
  CHECK_EQ(unlinkat(top, "empty/inner", AT_REMOVEDIR), 0);
  CHECK_ERRNO(mkdir("orphan", 0755), ENOENT);
}
