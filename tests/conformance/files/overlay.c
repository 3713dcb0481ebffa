// guest-only: it changes the system's files, which stays within each guest
// guest-options: --copies 2
#include <dirent.h>
#include <ftw.h>

#include "files.h"

static int visited;

static int visit(const char* path, const struct stat* status, int kind, struct FTW* place) {
  (void)path, (void)kind, (void)place;
  CHECK(status->st_uid == 0 && status->st_nlink == 1);
  ++visited;
  return 0;
}

static int lists(const char* path, const char* name) {
  DIR* folder = opendir(path);
  char last[256] = "";
  int found = 0;
  readdir(folder), readdir(folder);
  for (struct dirent* entry = NULL; (entry = readdir(folder)) != NULL;) {
    // The host's names are in order, and the guest's own comes after them.
    CHECK(strcmp(last, "moved.h") != 0);
    CHECK(strcmp(last, entry->d_name) < 0 || strcmp(entry->d_name, "moved.h") == 0);
    found += strcmp(entry->d_name, name) == 0;
    snprintf(last, sizeof last, "%s", entry->d_name);
  }
  closedir(folder);
  return found;
}

int main(void) {
  const struct stat untouched = status_of("/usr/include/errno.h");
  CHECK_EQ(untouched.st_mtime, time(NULL) - 86400);

  const struct stat original = status_of("/usr/include/stdio.h");
  const int reader = open_or_fail("/usr/include/stdio.h", O_RDONLY);
  CHECK_EQ(write(open_or_fail("/usr/include/stdio.h", O_WRONLY | O_APPEND), "mine", 4), 4);
  char tail[8] = {0};
  CHECK_EQ(pread(reader, tail, sizeof tail, original.st_size), 4);
  CHECK_EQ(rename("/usr/include/stdio.h", "/usr/include/moved.h") | unlink("/usr/include/stdlib.h"), 0);
  CHECK_EQ(rename("/usr/include/arpa", "/tmp/arpa") | access("/tmp/arpa/inet.h", R_OK), 0);
  CHECK_ERRNO(rmdir("/usr/include/netinet"), ENOTEMPTY);

  // So many look-ups make the kernel forget the files that were only looked at.
  CHECK_EQ(nftw("/usr/include/linux", visit, 16, FTW_PHYS), 0);
  CHECK(visited > 500);
  CHECK_EQ(status_of("/usr/include/errno.h").st_ino, untouched.st_ino);
  CHECK_EQ(status_of("/usr/include/moved.h").st_ino, original.st_ino);
  CHECK_EQ(status_of("/usr/include/moved.h").st_size, original.st_size + 4);
  CHECK(lists("/usr/include", "moved.h") && lists("/usr/include", "errno.h"));
  CHECK(!lists("/usr/include", "stdio.h") && !lists("/usr/include", "stdlib.h") && !lists("/usr/include", "arpa"));
}
