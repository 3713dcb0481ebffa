// Only root sets or sees `trusted` attributes.
// guest-options: --root
// guest-only: it needs root

#include <sys/xattr.h>

#include "files.h"

int main(void) {
  char value[16] = {0};
  put_file("file", "");
  CHECK_EQ(symlink("file", "link"), 0);
  CHECK_EQ(lsetxattr("link", "trusted.id", "1", 1, 0), 0);
  CHECK_EQ(setxattr("file", "trusted.id", "22", 2, 0), 0);
  CHECK_EQ(lgetxattr("link", "trusted.id", value, sizeof value), 1);
  CHECK_EQ(getxattr("link", "trusted.id", value, sizeof value), 2);
  CHECK_EQ(listxattr("file", NULL, 0), sizeof "trusted.id");
  CHECK_EQ(chmod(".", 0755), 0);
  CHECK_EQ(setuid(1000), 0);
  CHECK_EQ(listxattr("file", NULL, 0), 0);
  CHECK_ERRNO(getxattr("file", "trusted.id", value, sizeof value), ENODATA);
  CHECK_ERRNO(removexattr("file", "trusted.id"), EPERM);
}
