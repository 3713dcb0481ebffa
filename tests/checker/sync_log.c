// Preloaded into an agent, to tell from outside which of its bytes would survive a power loss.
//
// Each sync that succeeds appends "INODE SIZE" to the file $SYNC_LOG. Syncs take $SYNC_MICROSECONDS longer, so that a
// claim made before its sync is seen; and they fail for as long as the file $SYNC_BROKEN exists.
// They hang for as long as $SYNC_HUNG does, if their file's path has the text that it holds.
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

// It stays open, so that a process that has run out of descriptors can still sync.
static int log_file;

static void open_log(void) { log_file = open(getenv("SYNC_LOG"), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644); }

static void note(const struct stat* file) {
  static pthread_once_t opened = PTHREAD_ONCE_INIT;
  pthread_once(&opened, open_log);
  if (dprintf(log_file, "%lu %ld\n", file->st_ino, file->st_size) < 0) {
    abort();
  }
}

static int is_hung(int descriptor) {
  char pattern[64] = "", link[64], path[4096] = "";
  const int file = getenv("SYNC_HUNG") != NULL ? open(getenv("SYNC_HUNG"), O_RDONLY | O_CLOEXEC) : -1;
  if (file < 0) {
    return 0;
  }
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const int known = read(file, pattern, sizeof pattern - 1) >= 0 && readlink(link, path, sizeof path - 1) >= 0;
  close(file);
  return known && strstr(path, pattern) != NULL;
}

static int sync_with(const char* call, int descriptor) {
  struct stat before;
  if (fstat(descriptor, &before) != 0) {
    return -1;
  }
  usleep(atoi(getenv("SYNC_MICROSECONDS")));
  while (is_hung(descriptor)) {
    usleep(50000);
  }
  if (access(getenv("SYNC_BROKEN"), F_OK) == 0) {
    errno = EIO;
    return -1;
  }
  int (*real)(int) = NULL;
  *(void**)&real = dlsym(RTLD_NEXT, call);
  const int result = real(descriptor);
  if (result == 0) {
    note(&before);
  }
  return result;
}

int fsync(int descriptor) { return sync_with("fsync", descriptor); }

int fdatasync(int descriptor) { return sync_with("fdatasync", descriptor); }
