// Preloaded, it gives every regular file a link count of 1, as sshfs does. Hard links are still made.
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
int fstatat(int folder, const char* path, struct stat* status, int flags) {
  const int result = (int)syscall(SYS_newfstatat, folder, path, status, flags);
  if (result == 0 && S_ISREG(status->st_mode)) {
    status->st_nlink = 1;
  }
  return result;
}

int stat(const char* path, struct stat* status) { return fstatat(AT_FDCWD, path, status, 0); }

int lstat(const char* path, struct stat* status) { return fstatat(AT_FDCWD, path, status, AT_SYMLINK_NOFOLLOW); }

int fstat(int file, struct stat* status) { return fstatat(file, "", status, AT_EMPTY_PATH); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
