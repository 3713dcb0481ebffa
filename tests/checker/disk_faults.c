// Preloaded into simclock, but not its workers, it makes one kind of call fail or hang on some files.
//
// While the file $DISK_FAULT exists, it holds "CALL PATTERN ERRNO TIMES". CALL is open, stat, read, write, sync,
// syncfs, mkdir, link, truncate or unlink; PATTERN is for fnmatch; with ERRNO 0 the call hangs until the file goes;
// TIMES is how many calls are hit. Each call that matches adds "hit PATH" or "passed PATH" to $DISK_FAULT_LOG.
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <stdarg.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

struct fault {
  char call[16], pattern[256];
  int error, times;
};

static int read_fault(struct fault* fault) {
  char text[512] = "";
  const char* name = getenv("DISK_FAULT");
  if (name == NULL || strcmp(program_invocation_short_name, "simclock") != 0) {
    return 0;
  }
  const int before = errno;
  const int file = (int)syscall(SYS_openat, AT_FDCWD, name, O_RDONLY | O_CLOEXEC);
  if (file >= 0) {
    syscall(SYS_read, file, text, sizeof text - 1);
    close(file);
  }
  errno = before;
  // NOLINTNEXTLINE(cert-err34-c): tests write it.
  return sscanf(text, "%15s %255s %d %d", fault->call, fault->pattern, &fault->error, &fault->times) == 4;
}

static void note(const char* what, const char* path) {
  char line[4200];
  const int log =
      (int)syscall(SYS_openat, AT_FDCWD, getenv("DISK_FAULT_LOG"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644);
  syscall(SYS_write, log, line, snprintf(line, sizeof line, "%s %s\n", what, path));
  close(log);
}

// A command reaches the files of a results folder through its open descriptor. Patterns are for where that leads.
static const char* behind_descriptor(const char* path, char target[4096]) {
  char link[64];
  int descriptor = 0, length = 0;
  // NOLINTNEXTLINE(cert-err34-c): a number that is wrong only fails to be a link.
  if (sscanf(path, "/proc/self/fd/%d%n", &descriptor, &length) != 1) {
    return path;
  }
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const ssize_t size = readlink(link, target, 4095);
  if (size < 0) {
    return path;
  }
  snprintf(target + size, 4096 - size, "%s", strcmp(path + length, "/.") == 0 ? "" : path + length);
  return target;
}

// Takes a path, or else a descriptor.
static int fails(const char* call, const char* path, int descriptor) {
  static atomic_int matches;
  struct fault fault;
  char link[64], target[4096] = "";
  if (!read_fault(&fault) || strcmp(fault.call, call) != 0) {
    return 0;
  }
  if (path == NULL) {
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    path = readlink(link, target, sizeof target - 1) < 0 ? "" : target;
  } else {
    path = behind_descriptor(path, target);
  }
  if (fnmatch(fault.pattern, path, 0) != 0) {
    return 0;
  }
  const int is_hit = matches++ < fault.times;
  const int error = fault.error;
  note(is_hit ? "hit" : "passed", path);
  while (is_hit && error == 0 && read_fault(&fault)) {
    usleep(50000);
  }
  errno = error;
  return is_hit && error != 0;
}

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
int open(const char* path, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const mode_t mode = va_arg(rest, mode_t);
  va_end(rest);
  return fails("open", path, -1) ? -1 : (int)syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

int stat(const char* path, struct stat* status) {
  return fails("stat", path, -1) ? -1 : (int)syscall(SYS_newfstatat, AT_FDCWD, path, status, 0);
}

int link(const char* from, const char* to) { return fails("link", to, -1) ? -1 : (int)syscall(SYS_link, from, to); }

int linkat(int from_folder, const char* from, int to_folder, const char* to, int flags) {
  return fails("linkat", NULL, to_folder) ? -1 : (int)syscall(SYS_linkat, from_folder, from, to_folder, to, flags);
}

int mkdir(const char* path, mode_t mode) { return fails("mkdir", path, -1) ? -1 : (int)syscall(SYS_mkdir, path, mode); }

int truncate(const char* path, off_t size) {
  return fails("truncate", path, -1) ? -1 : (int)syscall(SYS_truncate, path, size);
}

// Unless `folder` is AT_FDCWD, it is the folder's path that must match.
int unlinkat(int folder, const char* path, int flags) {
  return fails("unlink", folder == AT_FDCWD ? path : NULL, folder) ? -1
                                                                   : (int)syscall(SYS_unlinkat, folder, path, flags);
}

ssize_t read(int file, void* to, size_t size) {
  return fails("read", NULL, file) ? -1 : syscall(SYS_read, file, to, size);
}

ssize_t pread(int file, void* to, size_t size, off_t at) {
  return fails("read", NULL, file) ? -1 : syscall(SYS_pread64, file, to, size, at);
}

ssize_t write(int file, const void* from, size_t size) {
  return fails("write", NULL, file) ? -1 : syscall(SYS_write, file, from, size);
}

int fsync(int file) { return fails("sync", NULL, file) ? -1 : (int)syscall(SYS_fsync, file); }

int syncfs(int file) { return fails("syncfs", NULL, file) ? -1 : (int)syscall(SYS_syncfs, file); }

int fdatasync(int file) { return fails("sync", NULL, file) ? -1 : (int)syscall(SYS_fdatasync, file); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
