// guest-options: --root
#include "files.h"

int main(void) {
  if (geteuid() == 0) {
    CHECK_EQ(mkdir("roots", 01777) | chmod("roots", 01777) | chown(".", 4242, 4242), 0);
    put_file("roots/file", "");
    CHECK_EQ(setgid(4242) | setuid(4242), 0);
    CHECK_ERRNO(open("roots/file", O_WRONLY), EACCES);
    CHECK_ERRNO(unlink("roots/file"), EPERM);
    CHECK_ERRNO(chmod("roots/file", 0777), EPERM);
  }
  CHECK_EQ(mkdir("folder", 0700), 0);
  put_file("folder/file", "");
  CHECK_EQ(status_of("folder/file").st_uid, geteuid());
  CHECK_ERRNO(chown("folder/file", 0, -1), EPERM);
  CHECK_ERRNO(access("folder/file", X_OK), EACCES);
  CHECK_ERRNO(execl("folder/file", "file", NULL), EACCES);
  CHECK_EQ(chmod("folder/file", 0400), 0);
  CHECK_ERRNO(open("folder/file", O_RDWR), EACCES);
  CHECK_ERRNO(truncate("folder/file", 0), EACCES);
  CHECK_EQ(chmod("folder", 0500), 0);
  CHECK_ERRNO(unlink("folder/file"), EACCES);
  CHECK_EQ(chmod("folder", 0600), 0);
  CHECK_ERRNO(access("folder/file", F_OK), EACCES);
}
