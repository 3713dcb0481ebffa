#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
static long now(int clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}
int main(void) {
  const long file = open("/usr/bin/python3", O_RDONLY), size = 1 << 20;
  for (long round = 1; round <= 10; ++round) {
    const long edge = (1000 + round) * 100000000;
    char* mapped = mmap(0, size, PROT_READ, MAP_PRIVATE | MAP_POPULATE, file, 0);
    madvise(mapped, size, MADV_DONTFORK);
    usleep((edge - 400000 - now(CLOCK_MONOTONIC)) / 1000);
    const int child = fork();
    if (child == 0) _exit(0);
    munmap(mapped, size);
    while (now(CLOCK_MONOTONIC) < edge + 50000) getppid();
    char path[32], maps[8192] = {};
    sprintf(path, "/proc/%d/maps", child);
    read(open(path, O_RDONLY), maps, sizeof maps - 1);
    wait(0);
    printf("%d %d %ld\n", !!strstr(maps, "[stack]"), !!strstr(maps, "python3"), now(CLOCK_PROCESS_CPUTIME_ID));
  }
}
