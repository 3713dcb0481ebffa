// guest-only: not every host's temporary folder has them
#include <sys/xattr.h>

#include "files.h"

int main(void) {
  char value[16] = {0};
  put_file("file", "");
  CHECK_ERRNO(getxattr("file", "user.colour", value, sizeof value), ENODATA);
  CHECK_ERRNO(setxattr("file", "user.colour", "red", 3, XATTR_REPLACE), ENODATA);
  CHECK_EQ(setxattr("file", "user.colour", "red", 3, XATTR_CREATE), 0);
  CHECK_ERRNO(getxattr("file", "user.colour", value, 2), ERANGE);
  CHECK_EQ(fgetxattr(open_or_fail("file", O_RDONLY), "user.colour", value, sizeof value), 3);
  CHECK_TEXT(value, "red");
  CHECK_EQ(listxattr("file", value, sizeof value), sizeof "user.colour");
  CHECK_EQ(removexattr("file", "user.colour"), 0);
  CHECK_EQ(listxattr("file", NULL, 0), 0);
}
