// A process that unmaps the code or the stack that it runs on dies of SIGSEGV, even with that signal blocked.

#include <stdint.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include "check.h"

enum { kPage = 4096 };

static void* page_of(const void* address) { return (void*)((uintptr_t)address / kPage * kPage); }

// The lengths that go past the last address are refused.
static void unmap_all(void) {
  for (size_t length = (size_t)1 << 63; length > kPage; length /= 2) {
    munmap(NULL, length - kPage);
  }
}

static void unmap_code(void) { munmap(page_of(unmap_code), 2 * kPage); }

static void unmap_stack(void) { munmap(page_of(__builtin_frame_address(0)) - kPage, 2 * kPage); }

static void check_dies_in(void (*act)(void)) {
  const pid_t child = fork();
  if (child == 0) {
    sigset_t all;
    sigfillset(&all);
    sigprocmask(SIG_BLOCK, &all, NULL);
    prctl(PR_SET_DUMPABLE, 0);
    act();
    _exit(0);
  }
  int status = 0;
  CHECK_EQ(waitpid(child, &status, 0), child);
  CHECK(WIFSIGNALED(status) && WTERMSIG(status) == SIGSEGV);
}

int main(void) {
  for (int round = 0; round < 3; ++round) {
    check_dies_in(unmap_all);
    check_dies_in(unmap_code);
    check_dies_in(unmap_stack);
  }
  return 0;
}
