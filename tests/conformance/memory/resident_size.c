// A process's resident size follows the pages that it writes to, zeros included, and not those that it maps or reads.

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "check.h"

// Linux's counts lag by some pages for each core.
enum { kMiB = 1 << 20, kSlack = 6 };

static long anonymous_mib(pid_t pid) {
  char text[4096] = "";
  snprintf(text, sizeof text, "/proc/%d/status", pid);
  const int status = open(text, O_RDONLY);
  CHECK(read(status, text, sizeof text - 1) > 0);
  close(status);
  // What is printed must be the same after every restore.
  const long kib = atol(strstr(text, "RssAnon:") + strlen("RssAnon:"));
  printf("%ld\n", kib);
  return kib / 1024;
}

#define CHECK_ABOUT(mib, expected) CHECK(labs((mib) - (expected)) <= kSlack)

static void touch_slowly(volatile char* memory, long mib) {
  for (long offset = 0; offset < mib * kMiB; offset += 4096) {
    memory[offset] = 0;
    if (offset % (8L * kMiB) == 0) {
      sleep_ms(1);
    }
  }
}

int main(void) {
  const long size = 8192L * kMiB;
  char* memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  CHECK_EQ(madvise(memory, size, MADV_NOHUGEPAGE), 0);
  for (long offset = 0; offset < 64L * kMiB; offset += 4096) {
    CHECK_EQ(((volatile char*)memory)[offset], 0);
  }
  CHECK_ABOUT(anonymous_mib(getpid()), 0);
  touch_slowly(memory, 64);
  CHECK_ABOUT(anonymous_mib(getpid()), 64);
  CHECK_EQ(madvise(memory, 32L * kMiB, MADV_DONTNEED), 0);
  CHECK_ABOUT(anonymous_mib(getpid()), 32);

  fflush(stdout);
  const pid_t child = fork();
  if (child == 0) {
    touch_slowly(memory + 1024L * kMiB, 64);
    raise(SIGSTOP);
    _exit(0);
  }
  CHECK_EQ(waitpid(child, NULL, WUNTRACED), child);
  CHECK_ABOUT(anonymous_mib(child), 96);
  kill(child, SIGCONT);
  struct rusage usage;
  CHECK_EQ(wait4(child, NULL, 0, &usage), child);
  CHECK_ABOUT(usage.ru_maxrss / 1024, 96);
  CHECK_ABOUT(usage.ru_minflt / 256, 64);

  CHECK_EQ(munmap(memory, size), 0);
  CHECK(mmap(NULL, 16L * kMiB, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_POPULATE, -1, 0) !=
        MAP_FAILED);
  CHECK_ABOUT(anonymous_mib(getpid()), 16);
  CHECK_EQ(getrusage(RUSAGE_SELF, &usage), 0);
  CHECK_ABOUT(usage.ru_maxrss / 1024, 64);
  return 0;
}
