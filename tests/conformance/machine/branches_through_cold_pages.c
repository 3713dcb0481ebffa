// A branch, `popf` or `xsave` waits for a mapped page that is not cached, even if the host does it by hand.
// guest-only: a real machine's files may have no disk

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>

#include "check.h"

enum { kPage = 4096, kRounds = 8, kDiskLatency = 80000 };

static int file;
static const struct timespec kNap = {0, 20 * MS};

__attribute__((naked)) static void return_at_once(void) { __asm__("ret"); }

static int64_t make_cold(void) {
  CHECK_EQ(fsync(file), 0);
  CHECK_EQ(posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED), 0);
  return now_ns();
}

// The host steps through the first instructions after a wake. They find the page in rbx, and may move the stack.
#define CHECK_WAITS(page, code)                                                              \
  do {                                                                                       \
    const int64_t began = make_cold();                                                       \
    long call = SYS_nanosleep;                                                               \
    __asm__ volatile("mov %%rsp, %%r12; sub $128, %%rsp; syscall;" code "; mov %%r12, %%rsp" \
                     : "+a"(call)                                                            \
                     : "D"(&kNap), "S"(0L), "b"(page), "d"(return_at_once)                   \
                     : "rcx", "r11", "r12", "cc", "memory");                                 \
    CHECK(now_ns() - began > kNap.tv_nsec + kDiskLatency);                                   \
  } while (0)

int main(void) {
  file = open("table", O_RDWR | O_CREAT, 0600);
  CHECK_EQ(ftruncate(file, kPage), 0);
  void (**table)(void) = mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  CHECK(table != MAP_FAILED);
  table[0] = return_at_once;
  for (int round = 0; round < kRounds; ++round) {
    CHECK_WAITS(table, "call *(%%rbx)");
    CHECK_WAITS(table, "lea 64(%%rbx), %%rsp; call *%%rdx");
    CHECK_WAITS(table, "lea 128(%%rbx), %%rsp; popfq");
    CHECK_WAITS(table, "fxsave 1024(%%rbx)");
    CHECK_WAITS(table, "mov $7, %%eax; xsave 1024(%%rbx)");
  }
  // Without AVX it takes only 576 bytes, and these end with the file.
  char* longer = mmap(NULL, 2L * kPage, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  __asm__ volatile("xsave (%0)" : : "r"(longer + kPage - 576), "a"(3), "d"(0) : "memory");
  return 0;
}
