// Every entry is listed once, even when each is deleted as it is read.
#include <dirent.h>

#include "files.h"

enum { kFiles = 3000 };

int main(void) {
  CHECK_EQ(mkdir("folder/", 0755), 0);
  CHECK_ERRNO(mkdir("folder", 0755), EEXIST);
  CHECK_ERRNO(mkdir("none/folder", 0755), ENOENT);
  for (int index = 0; index < kFiles; ++index) {
    char path[64];
    sprintf(path, "folder/%d", index);
    put_file(path, "");
  }
  CHECK_ERRNO(rmdir("folder"), ENOTEMPTY);
  CHECK_ERRNO(unlink("folder"), EISDIR);

  DIR* folder = opendir("folder");
  int files = 0;
  int dots = 0;
  for (struct dirent* entry = NULL; (entry = readdir(folder)) != NULL;) {
    if (entry->d_name[0] == '.') {
      ++dots;
      continue;
    }
    struct stat status;
    CHECK_EQ(fstatat(dirfd(folder), entry->d_name, &status, 0), 0);
    CHECK(entry->d_type == DT_REG && entry->d_ino == status.st_ino);
    CHECK_EQ(unlinkat(dirfd(folder), entry->d_name, 0), 0);
    ++files;
  }
  CHECK(files == kFiles && dots == 2);
  rewinddir(folder);
  CHECK(readdir(folder) != NULL && readdir(folder) != NULL && readdir(folder) == NULL);
  CHECK_EQ(rmdir("folder"), 0);
}
