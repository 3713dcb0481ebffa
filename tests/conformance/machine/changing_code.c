// Code that is written over, replaced or withdrawn runs as it now is, however often it ran before.
#include <setjmp.h>
#include <sys/mman.h>

#include "check.h"

enum { kPage = 4096, kLongDelay = 20000000, kAll = PROT_READ | PROT_WRITE | PROT_EXEC };

typedef int (*Function)(void);

static sigjmp_buf after_fault;

static void on_fault(int signal) { siglongjmp(after_fault, signal); }

static void write_constant_function(uint8_t* at, int value) {
  at[0] = 0xb8;
  memcpy(at + 1, &value, sizeof value);
  at[5] = 0xc3;
}

static int run(uint8_t* code) {
  asm volatile("" : : "r"(code) : "memory");
  return ((Function)code)();
}

// The function at the start jumps to one at the very end of the page.
static void write_over(uint8_t* written, uint8_t* executed, int delay) {
  // Changes are noticed in another way once a thread has run for long with no call.
  for (volatile int waited = 0; waited < delay; ++waited) {
  }
  const int32_t distance = kPage - 6 - 5;
  written[0] = 0xe9;
  memcpy(written + 1, &distance, sizeof distance);
  for (int round = 0; round < 100; ++round) {
    write_constant_function(written + kPage - 6, round);
    CHECK_EQ(run(executed) + run(executed + kPage - 6), 2 * round);
  }
}

static void change_protection(uint8_t* page) {
  for (int round = 0; round < 20; ++round) {
    CHECK_EQ(mprotect(page, kPage, PROT_READ | PROT_WRITE), 0);
    write_constant_function(page, round);
    CHECK_EQ(mprotect(page, kPage, PROT_READ | PROT_EXEC), 0);
    CHECK_EQ(run(page) + run(page), 2 * round);
  }
  CHECK_EQ(mprotect(page, kPage, PROT_READ), 0);
  signal(SIGSEGV, on_fault);
  if (sigsetjmp(after_fault, 1) == 0) {
    run(page);
    CHECK(!"it ran without permission");
  }
}

int main(void) {
  uint8_t* page = mmap(NULL, kPage, kAll, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  write_over(page, page, 0);
  write_over(page, page, kLongDelay);

  const int fd = memfd_create("code", 0);
  CHECK_EQ(ftruncate(fd, kPage), 0);
  write_over(mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0),
             mmap(NULL, kPage, PROT_READ | PROT_EXEC, MAP_SHARED, fd, 0), kLongDelay);
  change_protection(page);
}
