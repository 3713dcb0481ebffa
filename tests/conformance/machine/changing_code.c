// Code that is written over, replaced or withdrawn runs as it now is, however often it ran before.
#include <fcntl.h>
#include <setjmp.h>
#include <sys/mman.h>
#include <sys/wait.h>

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
  // Long enough for the page to count as seldom written.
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

// The caller is generated too, and stays as it is. Only every other callee wants the carry that it leaves.
static void change_callee(uint8_t* page) {
  static const uint8_t kCaller[] = {0xb9, 3, 0, 0, 0, 0xf9, 0xe8, 0x35, 0, 0, 0, 0xe2, 0xf8, 0xc3};  // stc, call, loop
  static const uint8_t kCallees[2][9] = {{0x31, 0xc0, 0xc3}, {0xb8, 0, 0, 0, 0, 0x0f, 0x92, 0xc0, 0xc3}};  // xor; setc
  memcpy(page, kCaller, sizeof kCaller);
  for (int round = 0; round < 20; ++round) {
    memcpy(page + 0x40, kCallees[round % 2], sizeof kCallees[0]);
    CHECK_EQ(run(page), round % 2);
  }
}

static void let_code_store_into_its_page(uint8_t* page) {
  static const uint8_t kIncrementNext[] = {0xfe, 0x05, 3, 0, 0, 0, 0xeb, 0};  // incb 3(%rip), jmp
  memcpy(page, kIncrementNext, sizeof kIncrementNext);
  write_constant_function(page + sizeof kIncrementNext, 0);
  for (int round = 1; round < 200; ++round) {
    CHECK_EQ(run(page), round);
  }
}

static void let_the_kernel_write(uint8_t* page) {
  int ends[2];
  CHECK_EQ(pipe(ends), 0);
  const int fd = memfd_create("code", 0);
  CHECK_EQ(ftruncate(fd, kPage), 0);
  uint8_t* from_file = mmap(NULL, kPage, PROT_READ | PROT_EXEC, MAP_PRIVATE, fd, 0);
  for (int round = 0; round < 5; ++round) {
    uint8_t code[6];
    write_constant_function(code, round);
    CHECK(write(ends[1], code, sizeof code) == sizeof code && read(ends[0], page, sizeof code) == sizeof code);
    CHECK_EQ(run(page), round);
    CHECK_EQ(pwrite(fd, code, sizeof code, 0), sizeof code);
    CHECK_EQ(run(from_file), round);
  }
}

static void change_from_a_fork(uint8_t* written, uint8_t* executed) {
  for (int round = 0; round < 6; round += 2) {
    write_constant_function(written, round);
    CHECK_EQ(run(executed), round);
    if (fork() == 0) {
      usleep(1000);
      write_constant_function(written, round + 1);
      _exit(0);
    }
    run(executed);
    CHECK(wait(NULL) > 0 && run(executed) == round + 1);
  }
}

static void change_through_the_file(int fd) {
  CHECK_EQ(ftruncate(fd, 2 * kPage), 0);
  uint8_t* executed = mmap(NULL, 2 * kPage, PROT_READ | PROT_EXEC, MAP_SHARED, fd, 0);
  for (int round = 0; round < 6; round += 2) {
    uint8_t* written = mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_SHARED, fd, kPage);
    write_constant_function(written + 100, round);
    CHECK_EQ(run(executed + kPage + 100), round);
    CHECK_EQ(munmap(written, kPage), 0);
    CHECK_EQ(pwrite(fd, &(uint8_t){round + 1}, 1, kPage + 101), 1);
    CHECK_EQ(run(executed + kPage + 100), round + 1);
  }
  change_from_a_fork(mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0), executed);
}

static void change_in_a_fork(uint8_t* page) {
  write_constant_function(page, 1);
  CHECK_EQ(run(page), 1);
  if (fork() == 0) {
    write_constant_function(page, 2);
    _exit(run(page));
  }
  int status = 0;
  CHECK(wait(&status) > 0 && WEXITSTATUS(status) == 2 && run(page) == 1);
}

static uint8_t* new_page(void) { return mmap(NULL, kPage, kAll, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0); }

int main(void) {
  change_callee(new_page());
  let_code_store_into_its_page(new_page());
  let_the_kernel_write(new_page());
  change_in_a_fork(new_page());
  change_through_the_file(memfd_create("code", 0));
  change_through_the_file(open("code", O_RDWR | O_CREAT, 0700));
  uint8_t* shared = mmap(NULL, kPage, kAll, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  let_code_store_into_its_page(shared);
  change_from_a_fork(shared, shared);
  uint8_t* page = new_page();
  write_over(page, page, 0);
  write_over(page, page, kLongDelay);

  const int fd = memfd_create("code", 0);
  CHECK_EQ(ftruncate(fd, kPage), 0);
  write_over(mmap(NULL, kPage, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0),
             mmap(NULL, kPage, PROT_READ | PROT_EXEC, MAP_SHARED, fd, 0), kLongDelay);
  change_protection(page);
}
