// Writes after a fork and first writes to shared memory cost about what first writes to private memory do, and only
// once. The pages by which the model finds them behave like any others.
// guest-only: the times are the model's
// guest-options: --cpu modelled

#include <fcntl.h>
#include <sys/mman.h>

#include "check.h"

enum { kSize = 16 << 20, kPage = 4096, kReadWrite = PROT_READ | PROT_WRITE };

static char* map(int flags) { return mmap(NULL, kSize, kReadWrite, flags | MAP_ANONYMOUS, -1, 0); }

static int64_t time_to_write(volatile char* memory, long size, long step) {
  const int64_t began = now_ns();
  for (long at = 0; at < size; at += step) {
    memory[at] = 1;
  }
  for (int call = 0; call < 1000; ++call) {
    getppid();
  }
  return now_ns() - began;
}

static void fork_and_wait(void) {
  if (fork() == 0) {
    _exit(0);
  }
  CHECK(wait(NULL) > 0);
}

static int is_about(int64_t took, int64_t expected) { return 3 * took > 2 * expected && 2 * took < 3 * expected; }

static void check_prices(void) {
  char* own = map(MAP_PRIVATE);
  const int64_t first = time_to_write(own, kSize, kPage);
  fork_and_wait();
  CHECK(is_about(time_to_write(own, kSize, kPage), first));
  CHECK(time_to_write(own, kSize, kPage) < first / 5);
  if (fork() == 0) {
    CHECK(is_about(time_to_write(own, kSize, kPage), first));
    _exit(0);
  }
  int status = 0;
  CHECK(wait(&status) > 0 && status == 0);
  CHECK(is_about(time_to_write(own, kSize, 2L * kPage), first / 2));
  char* shared = map(MAP_SHARED);
  CHECK(is_about(time_to_write(shared, kSize, kPage), first));
  CHECK(time_to_write(shared, kSize, kPage) < first / 5);
}

static char* with_probes(int flags) {
  char* memory = map(flags);
  if (flags == MAP_PRIVATE) {
    memset(memory, 2, kSize);
    fork_and_wait();
  }
  return memory;
}

static void check_takes_stores(char* memory) {
  time_to_write(memory, kSize, kPage);
  for (long at = 0; at < kSize; at += kPage) {
    CHECK(memory[at] == 1);
  }
  // So that a price that depends on a restore changes the output.
  printf("%ld\n", now_ns());
  CHECK(munmap(memory, kSize) == 0);
}

static void check_calls(int flags) {
  char* memory = with_probes(flags);
  CHECK(read(open("/dev/zero", O_RDONLY), memory, kSize) == kSize);
  check_takes_stores(memory);

  memory = with_probes(flags);
  usleep(1000);
  CHECK(mprotect(memory, kSize, PROT_NONE) == 0 && mprotect(memory, kSize, kReadWrite) == 0);
  usleep(1000);
  check_takes_stores(memory);

  memory = with_probes(flags);
  CHECK(mprotect(memory, kSize, kReadWrite | PROT_EXEC) == 0);
  for (long at = 0; at < kSize; at += 16L * kPage) {
    memory[at] = (char)0xc3;
    ((void (*)(void))(memory + at))();
  }
  check_takes_stores(memory);

  memory = with_probes(flags);
  CHECK(madvise(memory, kSize / 2, flags == MAP_SHARED ? MADV_REMOVE : MADV_DONTNEED) == 0);
  usleep(1000);
  check_takes_stores(memory);

  memory = with_probes(flags);
  memory = mremap(memory, kSize, kSize, MREMAP_MAYMOVE | MREMAP_FIXED, map(MAP_PRIVATE));
  usleep(1000);
  check_takes_stores(memory);

  memory = with_probes(flags);
  const pid_t child = fork();
  if (child == 0) {
    pause();
  }
  char path[32];
  snprintf(path, sizeof path, "/proc/%d/mem", child);
  CHECK(pwrite(open(path, O_WRONLY), map(MAP_PRIVATE), kSize / 16, (off_t)memory) == kSize / 16);
  CHECK(kill(child, SIGKILL) == 0 && wait(NULL) == child);
  check_takes_stores(memory);
}

int main(void) {
  check_prices();
  check_calls(MAP_PRIVATE);
  check_calls(MAP_SHARED);
  return 0;
}
