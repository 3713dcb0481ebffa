// A small shared mapping goes where it hints, in each process that asks, as Open MPI needs.

#include <sys/mman.h>

#include "check.h"

static char* map_at(uint64_t address, int fd) {
  char* got = mmap((void*)address, 8192, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  CHECK_EQ(got, address);
  return got;
}

int main(void) {
  const uint64_t places[] = {0x22004000000, 0x300004000000};
  const int fd = memfd_create("shared", 0);
  CHECK_EQ(ftruncate(fd, 8192), 0);
  for (int index = 0; index < 2; ++index) {
    if (fork() == 0) {
      strcpy(map_at(places[index], fd), index == 0 ? "low" : "high");
      _exit(0);
    }
    int status = 1;
    CHECK(wait(&status) > 0 && status == 0);
    char* own = map_at(places[index], fd);
    nanosleep(&(struct timespec){.tv_nsec = MS}, NULL);
    CHECK_EQ(strcmp(own, index == 0 ? "low" : "high"), 0);
    CHECK_EQ(pread(fd, own + 4096, 3, 0), 3);
  }
  CHECK_EQ(munmap((void*)places[0], 8192), 0);
  map_at(places[0], fd);
}
