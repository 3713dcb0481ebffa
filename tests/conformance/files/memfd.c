#include <sys/mman.h>

#include "files.h"

int main(void) {
  CHECK_ERRNO(fcntl(memfd_create("plain", 0), F_ADD_SEALS, F_SEAL_GROW), EPERM);
  const int fd = memfd_create("sealed", MFD_ALLOW_SEALING);
  CHECK_EQ(write(fd, "text", 4), 4);
  char path[64];
  sprintf(path, "/proc/self/fd/%d", fd);
  CHECK_TEXT(target_of(path), "/memfd:sealed (deleted)");
  CHECK_TEXT(text_of(path), "text");

  CHECK_EQ(fcntl(fd, F_ADD_SEALS, F_SEAL_GROW | F_SEAL_SHRINK), 0);
  CHECK_ERRNO(ftruncate(fd, 0), EPERM);
  CHECK_ERRNO(write(fd, "more", 4), EPERM);
  void* mapping = mmap(NULL, 4096, PROT_WRITE, MAP_SHARED, fd, 0);
  CHECK_ERRNO(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE), EBUSY);
  CHECK_EQ(munmap(mapping, 4096), 0);
  CHECK_EQ(fcntl(fd, F_ADD_SEALS, F_SEAL_WRITE), 0);
  CHECK_ERRNO(pwrite(fd, "T", 1, 0), EPERM);
  CHECK_EQ(fcntl(fd, F_GET_SEALS), F_SEAL_GROW | F_SEAL_SHRINK | F_SEAL_WRITE);
}
