// Calls made before the C library has started work, as those of an allocator such as jemalloc do.

#include <fcntl.h>
#include <sched.h>
#include <sys/mman.h>

#include "check.h"

static char* early_memory;
static int64_t early_time;
static char overcommit;
static int cpus;

static void run_early(void) {
  early_memory = mmap(NULL, 2 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  CHECK_EQ(madvise(early_memory, 4096, MADV_DONTNEED), 0);
  CHECK((intptr_t)sbrk(0) > 0);
  early_time = now_ns();
  CHECK_EQ(read(open("/proc/sys/vm/overcommit_memory", O_RDONLY), &overcommit, 1), 1);
  cpu_set_t set;
  CHECK_EQ(sched_getaffinity(0, sizeof set, &set), 0);
  cpus = CPU_COUNT(&set);
}

__attribute__((section(".preinit_array"), used)) static void (*const early_entry)(void) = run_early;

int main(void) {
  CHECK_EQ(early_memory[0], 0);
  CHECK(early_time > 0 && now_ns() - early_time < slack_ns());
  CHECK(overcommit >= '0' && overcommit <= '2');
  CHECK(cpus > 0);
  return 0;
}
