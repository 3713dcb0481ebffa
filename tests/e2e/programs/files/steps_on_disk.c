// At each boot, prints what the last one's folder holds, and then takes this boot's steps in the next folder.
// The arguments are the folders' parent, and the steps of each boot. Each sector is filled with one number, its mark.
#include <dirent.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { kSector = 512, kMostSectors = 64, kThreads = 3, kFiles = 3, kUptimeAtStart = 100 };
static const char* steps;
static long boot;
// Each thread opens each file for itself, so that it hears of every failed write.
static int cached[kThreads][kFiles], direct[kThreads][kFiles];

static void print_folder(void) {
  DIR* folder = opendir(".");
  for (struct dirent* entry; (entry = readdir(folder)) != NULL;) {
    const int file = open(entry->d_name, O_RDONLY);
    struct stat status;
    if (fstat(file, &status) == 0 && S_ISREG(status.st_mode)) {
      printf("found %s %o", entry->d_name, status.st_mode);
      for (int words[kSector / 4]; read(file, words, kSector) == kSector;) {
        printf(" %d", memcmp(words, words + 1, kSector - 4) == 0 ? words[0] : -1);
      }
      printf("\n");
    }
    close(file);
  }
  fflush(stdout);
}

static long put(int file, long at, long size, int mark, int flags) {
  _Alignas(4096) int words[kMostSectors * kSector / 4];
  for (long index = 0; index < size / 4; ++index) {
    words[index] = mark;
  }
  return pwritev2(file, &(struct iovec){words, size}, 1, at, flags) - size;
}

static long take(const char* step, int thread, int index, long at, long size, int mark) {
  const int file = cached[thread][index];
  char name[16];
  sprintf(name, "n%d", mark);
#define ON(word, ...)            \
  if (strcmp(step, word) == 0) { \
    return __VA_ARGS__;          \
  }
  ON("until",
     clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &(struct timespec){kUptimeAtStart + boot, mark * 1000L}, NULL))
  ON("write", put(file, at, size, mark, 0))
  ON("dsync", put(file, at, size, mark, RWF_DSYNC))
  ON("direct", put(direct[thread][index], at, size, mark, 0))
  ON("cut", ftruncate(file, at))
  ON("punch", fallocate(file, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, at, size))
  ON("wipe", fallocate(file, FALLOC_FL_ZERO_RANGE | FALLOC_FL_KEEP_SIZE, at, size))
  ON("fsync", fsync(file))
  ON("fdatasync", fdatasync(file))
  ON("early", sync_file_range(file, 0, 0, SYNC_FILE_RANGE_WRITE_AND_WAIT))
  ON("commit", fsync(open(".", O_RDONLY)))
  ON("make", mknod(name, S_IFREG | 0600, 0))
  ON("mode", fchmod(file, 0600 + mark % 0100))
  abort();
}

static void* take_steps(void* which) {
  int thread = 0, index = 0, mark = 0, used = 0;
  long first = 0, count = 0;
  char step[16];
  const char* rest = steps;
  for (int number = 0;
       sscanf(rest, "%d %15s %d %ld %ld %d%n", &thread, step, &index, &first, &count, &mark, &used) == 6;
       ++number, rest += used) {
    if (thread == (long)which) {
      dprintf(1, "begin %d\n", number);
      const long result = take(step, thread, index, first * kSector, count * kSector, mark);
      dprintf(1, "%s %d\n", result == 0 ? "done" : "failed", number);
    }
  }
  return NULL;
}

static void enter(const char* parent, long number) {
  char path[256];
  sprintf(path, "%s/%ld", parent, number);
  if (chdir(path) != 0) {
    abort();
  }
}

int main(int count, char** words) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  boot = now.tv_sec - kUptimeAtStart;
  mlockall(MCL_CURRENT);  // A failing disk must not take its code away.
  if (boot > 0) {
    enter(words[1], boot - 1);
    print_folder();
  }
  dprintf(1, "boot\n");
  if (boot + 2 < count) {
    sync();  // Reading has changed times.
    enter(words[1], boot);
    steps = words[boot + 2];
    for (int each = 0; each < kThreads * kFiles; ++each) {
      const char name[] = {(char)('0' + each % kFiles), 0};
      cached[each / kFiles][each % kFiles] = open(name, O_RDWR);
      direct[each / kFiles][each % kFiles] = open(name, O_RDWR | O_DIRECT);
      readahead(cached[each / kFiles][each % kFiles], 0, kMostSectors * kSector);
    }
    for (long thread = 0; thread < kThreads; ++thread) {
      pthread_create(&(pthread_t){0}, NULL, take_steps, (void*)thread);
    }
  }
  pause();
}
