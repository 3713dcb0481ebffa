// Work on much memory keeps no other thread from the one core: first touches, populating, freeing, a large write or
// read, a fork, and another process's exit.
// guest-only: a busy host keeps threads waiting for reasons of its own
// guest-options: --cpu modelled

#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>

#include "check.h"

enum { kSize = 128 << 20 };

static volatile int done;
static volatile int64_t longest_gap;

static void* beat(void* unused) {
  for (int64_t last = now_ns(); !done;) {
    usleep(200);
    const int64_t now = now_ns();
    longest_gap = now - last > longest_gap ? now - last : longest_gap;
    last = now;
  }
  return unused;
}

static void* wait_for_ever(void* unused) {
  pause();
  return unused;
}

static char* new_memory(int flags) {
  char* memory = mmap(NULL, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | flags, -1, 0);
  CHECK(memory != MAP_FAILED);
  return memory;
}

// The work must still take its time.
#define CHECK_PREEMPTED(work)            \
  do {                                   \
    const int64_t began = now_ns();      \
    work;                                \
    CHECK(now_ns() - began > 2 * MS);    \
    sleep_ms(5);                         \
    CHECK_EQ(longest_gap / (2 * MS), 0); \
  } while (0)

int main(void) {
  pthread_t heart;
  CHECK_EQ(pthread_create(&heart, NULL, beat, NULL), 0);
  // So that what it earns by sleeping is soon spent.
  CHECK_EQ(nice(19), 19);
  sleep_ms(5);
  char* memory = new_memory(0);
  CHECK_PREEMPTED(memset(memory, 1, kSize));
  const int file = open("large", O_RDWR | O_CREAT, 0600);
  CHECK_PREEMPTED(CHECK_EQ(write(file, memory, kSize / 4), kSize / 4));
  CHECK_PREEMPTED(CHECK_EQ(pread(file, memory, kSize / 4, 0), kSize / 4));
  CHECK_EQ(unlink("large"), 0);
  CHECK_PREEMPTED(CHECK_EQ(munmap(memory, kSize), 0));
  CHECK_PREEMPTED(new_memory(MAP_POPULATE));
  pid_t child = 0;
  CHECK_PREEMPTED(if ((child = fork()) == 0) {
    new_memory(MAP_POPULATE);
    pthread_create(&heart, NULL, wait_for_ever, NULL);
    pause();
  });
  sleep_ms(200);
  CHECK_PREEMPTED(kill(child, SIGKILL); CHECK_EQ(wait_for(child), 128 + SIGKILL));
  done = 1;
  return pthread_join(heart, NULL);
}
