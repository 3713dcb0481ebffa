// A disk that writes DISK_BYTES_A_SECOND. Writes go to the cache at once, and a sync waits for those before it.
#include <dlfcn.h>
#include <fcntl.h>
#include <stdatomic.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static atomic_long dirty;

static void flush(void) {
  for (long left = atomic_exchange(&dirty, 0) * 1e6 / atof(getenv("DISK_BYTES_A_SECOND")); left > 0; left -= 100000) {
    usleep(left < 100000 ? left : 100000);
  }
}

ssize_t write(int file, const void* bytes, size_t count) {
  static ssize_t (*real)(int, const void*, size_t);
  struct stat status;
  real = real ? real : dlsym(RTLD_NEXT, "write");
  if (fstat(file, &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink > 0) {
    dirty += count;
  }
  return real(file, bytes, count);
}

int sync_file_range(int file, off64_t from, off64_t count, unsigned flags) {
  flush();
  return ((int (*)(int, off64_t, off64_t, unsigned))dlsym(RTLD_NEXT, "sync_file_range"))(file, from, count, flags);
}

int fsync(int file) {
  flush();
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(file);
}

int fdatasync(int file) {
  flush();
  return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
