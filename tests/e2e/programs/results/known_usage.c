// known_usage MODE: uses what the tests can work out. `mixed` ends by printing its own /proc's figures.
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { kMiB = 1 << 20 };

static char block[kMiB];
static volatile int never;
static char* volatile held;

static double now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static void* compute(void* unused) {
  for (const double end = now() + 0.35; now() < end;) {
    for (int round = 0; round < 100000; ++round) {
      never = round;
    }
  }
  return unused;
}

static void save(int mebibytes) {
  const int file = open("data", O_WRONLY | O_CREAT, 0644);
  while (mebibytes-- > 0 && write(file, block, sizeof block) > 0) {
  }
  fdatasync(file);
}

static void show(const char* path) { fwrite(block, 1, read(open(path, O_RDONLY), block, sizeof block), stdout); }

int main(int count, char** words) {
  const char* mode = words[count - 1];
  if (strcmp(mode, "spin") == 0) {
    while (never == 0) {
    }
  }
  if (strcmp(mode, "disk") != 0) {
    pthread_t others[2];
    for (int other = 0; other < 2; ++other) {
      pthread_create(&others[other], NULL, compute, NULL);
    }
    compute(NULL);
    usleep(100000);
  }
  if (strcmp(mode, "threads") != 0) {
    save(4);
  }
  if (strcmp(mode, "mixed") == 0) {
    held = memset(malloc(20L * kMiB), 1, 20L * kMiB);
    usleep(300000);
    show("/proc/stat");
    show("/proc/meminfo");
    show("/proc/diskstats");
    fflush(stdout);
  }
  pause();
}
